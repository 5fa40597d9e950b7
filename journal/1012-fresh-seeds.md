# Fresh simulator seeds

| Code | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| a683e36, with no simulated operator | 101,000,000 | 3,000 | 2 needless copies ([1001](1001-raised-targets.md)) |
| The same with unsynced flushes | 101,000,000 | 500 | 11 blocked recoveries ([1007](1007-unsynced-flushes.md)) |
| a683e36 with 1000 to 1003 | 102,000,000 | 3,000 | 0; the operator acted in 2 |
| 49159e4e | 102,003,000 | 2,000 | 1 loss |
| 3dc22b67 | 102,005,000 | 1,000 | 0 |
| b0ca748b | 103,002,000 | 700 | 0 |

The loss, seed 102003795, is [0962](0962-holders-outside-an-append.md), whose fix that commit lacks. The seed passes with only that rule added.

We did not run `plant-bugs` in full. On 49159e4e, seeds 163 and 130 caught "Repair ignores the roster" and "A trim skips the survivor check".
"Recovery takes an unreachable member for empty" was not caught in 12 minutes of processor time, when we stopped it.
