# Three election bugs with an old disk

All three were in release 0.1.0. Each needs one journal node that returns with an old disk just after an election, which is inside the
fault model, and lets two servers commit. Each has a case in `WatermarkTest` that fails without its fix, and a `BUG_` case in the model.

| Bug | Fix | Found by |
| --- | --- | --- |
| An election that every node promised needs no commit watermark. A promise that arrived after the majority's counted, although its log was not adopted. If that log held the old writer's last record, a node that forgot its promise could complete the record's majority. | A late promise counts only if its log does not end after the adopted one. | The model, after 343,000 states, as soon as it had late promises |
| A restarted node acknowledged the old writer's record, and was then verified by the watermark of the new epoch. The old writer now took it for a voter, and counted the earlier acknowledgement. | A verification counts only while the node has promised no later epoch. | One of 113,000 seeds of the journal simulation |
| A restarted node promised an epoch for the second time, and was then admitted by that epoch's first winner. The second candidate took it for verified, and won the same epoch. | An admission counts only if it preceded the request for the promise. | Reading the code for the kind of the second |

## Why the checks missed them

The model described a safer protocol than the code. It saved the epoch's watermark at once unless all nodes had already promised, and it
decided whether an answer counts at the moment of the answer. The code stored the answer, and looked at the node's newest report whenever it
counted. A model that holds says nothing about such a difference, and its `BUG_` cases do not either.

The simulations could reach all three, but the high-water marks usually renew the forgotten promise first. In the third, the candidate
usually also reads the first winner's commit and gives up. Our first test of it passed without the fix for that reason.

## Runs

After the fixes 195,000 new seeds of the journal simulation pass. Before them, 62,500 seeds of the whole system had passed and found none of
the three. So these runs do not show that no bug is left.

With late promises, the model of two elections and three epochs exceeds 12 GB after 76 million states without a violation. Compressing the
states took more memory, not less. That case now leaves them out, and one with two epochs has them.
