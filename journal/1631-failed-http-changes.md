# A failed HTTP change gets an error

**Problem.** WebHDFS answers a failed `RENAME` with 200 and `false`. fsspec 2026.9.0 never reads that value, so its `mv`, its `cp` and its transactions did nothing, without an error. HDFS 3.5.0 behaves alike, and its `cp` also leaves a temporary file.

**Rule.** Where `false` means that a change did not happen, only Hadoop's client gets it, because `FileSystem`'s contract has it. Every other client gets an error. That covers `RENAME`, `DELETE`, `SETREPLICATION` and `MKDIRS`. For `TRUNCATE`, `false` means "in progress", and KeelFS never answers it.

| Option | Result |
| --- | --- |
| Use the second form of rename, which throws | Not built. It does not move a file into an existing directory. |
| Let a rename overwrite, as fsspec expects of other file systems | Not built. It would destroy files of programs that rely on the refusal. |
| Look up the cause after `false` | Chosen. A successful change costs nothing more. A concurrent change can alter the message, but never the outcome. |

**The doubtful case** is `DELETE` of an absent path. Python's `hdfs` documents `False` for it, and now raises. fsspec's `rm` now raises `FileNotFoundError`, which its own `cp_file` expects. Both send the same `User-Agent`. They spell `recursive` differently, but that would be a guess from an accident. At first it got 404 too. That was reverted: the path is absent afterwards either way, so nothing has silently failed, and the error broke a documented use of `hdfs`.

**Tests.** `WebHdfsSpecificationCases.onlyHadoopsClientGetsFalseForAFailedChange`, and fsspec itself in `http_clients.py`. Both failed on the earlier gateway.
