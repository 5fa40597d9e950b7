# A cluster with current files did not start

**Found by:** two independent testers (models), on real processes. The restore was a known issue, and the systemd unit came from a model's reading.

**The kind:** A process had a configuration file and a membership that disagreed, and believed one of them without asking.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Storage nodes dropped the active server, and safe mode never ended. | A server that had missed an addition announced its shorter list. | A configured server is dropped only if a membership has removed it. |
| A standby that had missed the replacement of all journal nodes never loaded. | It dialled only its stored members. | `MembershipFinder` asks the configured nodes too. The checkpoint listing also never returned to a node that an outdated membership had hidden. |
| After a restore onto other nodes, a server kept the former members. | A restored journal has no membership that could be newer. | A majority of the configured nodes with a later restore replaces it, but only while the known members have no majority. |
| Moving a journal node to another's former address stopped the cluster. | The list was taken for one that had lost an entry, and ignored in silence. | Only a shorter list is, or one that gives two members one address, and the log says so. |
| A journal node refused the list that `journal add` had printed. | It had stopped before the first membership, which waited for a client's record. | The server commits that after a second. A node without one starts with a longer list, but does not vote until it has one. |
| A router's file kept a new server from starting in the same directory. | The check for an empty directory did not know the name. | Servers and journal nodes ignore it. |
| The client router's unit could not save its servers. | `DynamicUser=` makes `/var/lib` read-only. | The unit has a `StateDirectory=`, which the router uses. This did not run under systemd. |

**Not chosen:** following any later restore that a configured address reports. An outdated file can name a machine on which a restore is being rehearsed.

**Cost:** One probe of each configured journal node a second, while the file has more of them than the membership, or no majority answers. Storage nodes and routers dial a configured server before it is added.

**Tests:** `ConfiguredMembersTest`, `MembershipTest`, `DataDirectoryTest`, and in `MemberChangeTest` the missed replacement and the restore. The two reproductions of the refused list
began at feature version 3, which no longer runs. They ran from version 4 instead, where they no longer reach the node without a membership; `MembershipTest` does.
