# The name service proves only memberships

**Problem.** 0838 and 1034 tried to prove that a user is *not* in a group, by looking the group up. A name service that has cached the
group but not the membership gives the same answers as one in which the membership has ended, so no lookup can work.

**Rule.** With `security.group-source = system`, a user may be in any group. An access that a group lacks is denied to everyone who would
get it as "other". Two classes, an exception type and the repetition of calls after a lookup are gone.

**The exception.** The first proposal exempted every group that `security.group-memberships` mentions. That setting also adds single accounts to
a directory's groups, and then it fails either way:

| For a mentioned group, the name service's members | Result on mode 705 |
| --- | --- |
| Count | Hiding one widens that user's access |
| Are ignored | All of them gain access at the upgrade |

So the operator declares it: a group in `security.complete-groups` has only its configured members. The supergroup needs no declaration,
because hiding that membership can only take access away.

**Test.** `HiddenMembershipTest` draws 300 modes, owners and ACLs, and checks all 32 sets of five groups for three users. No subset of the
memberships grants more, nothing exceeds POSIX, and a user in every undeclared group gets exactly POSIX. On a cluster with a stand-in for
`id`, a hidden member was denied after a failover. No real directory service was tried.

**Cost.** Mode 705 denies everyone but the owner until its group is declared.
