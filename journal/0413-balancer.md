# The balancer

Added nodes and disks received no existing data.

| Question | Choice | Alternative |
| --- | --- | --- |
| How does a replica move? | A copy order that names a volume, then an ordinary trim with a preferred victim | A move order would be a second way to delete, outside I9 |
| How do one node's volumes even out? | Through other nodes | A local move saves the network, but a node would delete on its own, and reports would show a block on two volumes |
| When is it balanced? | When no allowed move joins two volumes that differ enough | A band around the mean is unreachable with three unequal racks at replication 3 |
| Does data move twice? | Moves across the mean come first, the others only when those are exhausted | |
| Does it end? | Each move lowers the sum of used² ÷ capacity | |
| What is durable? | The policy. After a failover, a copy without its trim is an ordinary excess replica, and the trim may undo it. | Journaling each move |

The first version used the whole threshold for a move. Two volumes of one node then ended 1.33 thresholds apart, each within the
threshold of a third. A move now needs half of it.

On six real nodes, with 345 replicas of 1 MiB on three of them and a failover after 3 s, a run at 10 MB/s took 19 s and left 57 or 58 on each.
It has not been timed at full scale, and its scan takes about a million slots every half second, so the last two passes alone take
over 90 s there. In the simulator it is a fault kind with threshold 0, which must end by itself; 3,000 fresh seeds passed.
