# Hung and full volumes

A volume left service only after an error, and a hung disk returns none. Its threads held striped locks, the shared worker pools and the
lock of the node state, so the other volumes stopped too. The simulator missed it because its tasks cannot block.

## Deadlines

| Option | Result, by reasoning; only the last was built |
| --- | --- |
| Hand each call to a thread of the volume, and wait with a timeout | Two context switches for each call, and an abandoned call keeps its caller's buffer |
| Interrupt the stuck thread | `FileChannel` makes the interrupting thread wait for it |
| **Record the calls, revoke the volume's access, and release what its threads hold** | Two short monitor sections for each call |

`StallScope` does the releasing: lock waiters fail, the pool gets another thread, and the epoch is saved on the other volumes. A returning
volume is a new object, so no earlier writer can reach it.

A deadline of 2 s would meet the 3 s outage target by itself. But a volume cannot know that it is a pipeline's last member, or that every
disk is busy, and it would then fail writes that only had to wait. So the volume is slow after 1 s, which moves only new replicas, and times
out after 10 s. The data path cuts streams sooner where that is safe.

The simulator's `HUNG_VOLUME` throws a timeout at a random call, before or after its effect. That covers absence, return and duplicates.
`HungVolumeTest` covers blocking, with real threads.

One run on a busy shared machine, four nodes, with ext4 on a block device that stopped answering: a `put` of twelve 3 MB files took 4.1 s
with its JVM's start, and did not fail. The volume timed out, no copy was ordered, and it returned by itself with every byte right.

## Space

The epoch was saved through a new file. The simulator's full disks were emptied before its progress check, which hid that. A reserve file
to delete on demand would race with other writers, so there are now two fixed-size files that are overwritten in turn. Version 0.1 reads
one of them and ignores its padding.

The review found four more:

- Moving a file to the trash can need a directory block. On a full file system the file is now deleted.
- The trash counted as available, but was emptied only once a second. A failed write now empties it and is repeated.
- Rotation chose nearly full volumes, while placement had looked at the node's emptiest.
- A copy that replaced a replica went to that replica's volume even if it was full.

With six ext4 volumes filled to the last block, a failover and a delete of every file emptied them all, and writes worked again.

The node assumes 128 MiB for each replica in progress, and placement sees free space once a second. Writers that together exceed what is
left therefore fail in mid-block, and not at allocation. An append stays on its replica's volume, even a full one.
