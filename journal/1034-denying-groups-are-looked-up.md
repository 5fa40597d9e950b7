# A first lookup during an outage ignored denying groups

**Found by** the project's own records (K36, 0838).

**Cause.** `id` omits the groups of an unreachable directory, and succeeds. Only an earlier lookup could reveal that.

**Fix.** With `security.group-source = system`, a user's groups count as incomplete. If a call would pass by the bits for other users, and a group on that inode
has less access, `Permissions` ends the call without a fence. `MembershipVerifier` then runs `getent group`, `id` and `getent group`, and submits it again.
A group that the name service does not return denies access, because a deleted group and a hidden one give the same answers.
The supergroup and the groups of `security.group-memberships` are exempt. Looking up every group of the namespace in advance was rejected,
because any user can add names to it.

**Test.** `UnconfirmedGroupTest.requiresALookupOfEachDenyingGroupWithoutFencingTheCall` and `VerifyingGroupSourceTest.verifiesADenyingGroupAtTheFirstLookup`.
They replace the test that was expected to fail, which asked the source for a name that it had never been given.

**Rerun.** On a real cluster with stand-ins for `id` and `getent`, the first call of a member was denied during the outage. After it, the member was denied, and
other users could read, create, count and delete. No real directory service was tried.

**Cost.** Such an inode denies all other users during an outage, and for as long as it names a group that does not exist. Three processes run for each user and denying
group in each refresh interval, and a subtree check starts again after each such lookup. A name service that answers for the group from a cache, but omits the membership, still cannot be told from one that has ended it.
