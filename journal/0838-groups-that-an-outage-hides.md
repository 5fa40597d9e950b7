# Groups that an outage hides

**Found by** the project's own records. K36: with `security.group-source = system`, an outage that hides only remote groups disabled the entries that deny them.

**Cause.** `id` omits the groups of an unreachable directory, and succeeds.

**Fix.** Partial. `VerifyingGroupSource` remembers each user's groups. One that disappears, and that `getent group` cannot find, stays
unconfirmed: it denies access and grants none. Failing the lookup instead would lock out the members of a deleted group.
A server whose first lookup of the user is during the outage still cannot tell, nor one whose name service has cached the group but not the membership.

**Test.** `VerifyingGroupSourceTest`, with one test that is expected to fail, and `UnconfirmedGroupTest`.

**Rerun.** There is no script, and no real directory service was tried.

**Cost.** A deleted group keeps denying its former members until the server restarts.
