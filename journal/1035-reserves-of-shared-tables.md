# A few users could fill the tables of ACLs and of ownerships

**Found by** the project's own records (K37, 0837).

**Cause.** A user's share of the ACL table was a multiple of its free space, which ten users brought to zero. The pairs of owner and group had no shares.

**Fix.** Each table has a reserve that only small users can take. A user with less than 32 KiB of ACLs may add one until all take 192 MiB. An owner with fewer than 32 pairs
may add one until there are 200,000. Only validation changes, so an earlier release applies the same records.
The tables remain finite: over 1,000 further users fill the first reserve, and 3,125 the second. docs/limits.md states both.

**Test.** `AclLimitTest.leavesSpaceForOtherUsersWhenSeveralReachTheirLimits` and `OwnershipLimitTest.acceptsANewUserWhileOtherUsersHoldEveryPair`, which
were expected to fail, and `boundsTheReservedPairsForEachOwnerAndInTotal`. The other tests of that class now fill the table with one owner's pairs, so that its next one is still refused.

**Rerun.** There is no script.

**Cost.** Up to 64 MiB more heap for ACLs, and 100,000 more pairs.
