# The reproduction scripts on 0.4.0

An independent tester (a model) ran all 104 scripts against a release of e550edef, on an overloaded machine. 99 passed, and none showed a regression.

| Script | Result | Cause and adaptation |
|---|---|---|
| `operator/upgrade-fails-replication-2-writer` | Setup failed | It needs a running cluster of feature version 1. It passes when it upgrades from a4c0e4ef instead. |
| `datapath/open-file-read-short-after-restarts` | Setup failed | Flushes are synced by default since version 3. It passes with `transfer.sync-on-flush=false`. |
| `clients/router-sigterm-loses-rust-calls` | Failed | A known issue: hdfs-native 0.12 loses a call at the end of a connection. One call failed in 3 of 5 runs, and in 2 of 4 on a4c0e4ef. It was not run on an idle machine. |
| `public/unresolvable-name-at-boot` | Failed | Not fixed: a node that starts before its name resolves exits, and its unit does not restart it. |
| `stress/go-append-fails-beside-absent-volume` | Failed | It passes at f8a296c6 ([1761](1761-go-appends-beside-an-absent-volume.md)), in one run. |

Two changes preceded the run. The HTTP helper of the `clients` scripts follows the redirect of `OPEN`, and `journal/hedged-call-runs-twice` uses jars that were
downloaded beforehand. The restore scripts still call `restore-trash` and `restore-appended`; both calls are refused, and the checks pass.
`operator/second-rolling-restart-fails-writer` passes because `wait-healthy` refuses the next restart, as on a4c0e4ef.

64 of the scripts were run again at f8a296c6, with the adaptations above, and all passed. That selection excluded the two scripts that still fail. No later commit was tested.
