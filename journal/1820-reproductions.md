# The 104 reproductions on release 0.4.0

An independent tester (a model) ran every script once on e550edef, and a part of them again after the first fixes. The gateway's scripts were changed to follow the redirect of `OPEN`, and one script got
Hadoop 3.3.6 from a local directory. 99 passed.

| Script | Result |
| --- | --- |
| `stress/go-append-fails-beside-absent-volume` | Failed; passes since [1761](1761-go-appends-beside-an-absent-volume.md) |
| `datapath/open-file-read-short-after-restarts` | Cannot set up with durable flushes; passes with `transfer.sync-on-flush=false` |
| `operator/upgrade-fails-replication-2-writer` | Has ended with feature version 1; passes from a4c0e4ef |
| `clients/router-sigterm-loses-rust-calls` | Still fails: in 2 of 4 further runs, and in 2 of 4 on a4c0e4ef |
| `public/unresolvable-name-at-boot` | Still fails; not attempted |
