# Killing a hung storage process

## Problem

A paused storage process keeps its sockets open. A default Java client waits 120 s to read from it, and up to 495 s if it is the first
member of a pipeline. Only a reset frees the client. A node and any supervisor must fit in 90 MB, and a node alone takes 87 MB under load.

## Options

| Option | Memory | Verdict |
| --- | --- | --- |
| A supervisor JVM beside the node | Tens of MB; not built | Too large. It would also have to ask the active server about pipelines and other kills. |
| A kernel timer that sends SIGKILL unless the node rearms it | Near 0; not built | A frozen rack would kill itself, with every member of some pipelines. |
| The active server decides, and the node's kernel kills | 2 MB: an idle node has 74.3 MB instead of 72.3 MB | Chosen |

The node opens a UDP socket with `O_ASYNC` and `F_SETSIG` set to SIGKILL. A socket filter passes only a token that is derived from the
cluster secret and the process's random id, so a captured token is useless against the next process. A TCP connection would need no
filter, but its close also raises the signal, so a server's death would kill every node.

A write whose first member was paused stalled for 2.06 s (`HungStorageProcessIT`, one run, shared machine).

## Costs

- A pause of 1.4 s can end in a kill, which fails a Go client's write that would have survived the pause.
- Something must restart the node, so `storage.kill-if-hung` is off unless the systemd unit or a local cluster sets it. A local
  cluster has no resident process, and restarts the node only at `cluster resume` or `cluster start`.
- A process that still sends heartbeats is never killed, even if its data threads are stuck.
- The rate limit is not stored, and starts again at a failover.
