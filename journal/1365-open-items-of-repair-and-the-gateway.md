# Open items of repair and the gateway

A developer (a model) examined each again.

| Item | Finding |
| --- | --- |
| A replica is replaced beside an unreported excess one ([1175](1175-corrupt-replica-beside-an-unreported-excess.md)) | We tried to hold a witnessed deficit for each unreported node, unless only the block's first pipeline has written it. That removed the copy, and failed five cases that require a repair. After an upgrade it would hold the repair of every old block. A journaled flag for excess replicas was not built: a deletion and its record are not atomic, so it could delay real repairs too. |
| `wait-healthy` returned before 65 moves to a third rack | It promises that one more node may stop, which the replica count ensures. It does not wait for trims either, so the README's remedies now name `fsck`. The runbook guards a rack's stop with `maintenance wait`, which `MaintenanceTest` covers for a block on one rack. |
| An open Rust upload without a pipeline blocked `wait-healthy` | The cause was not traced. It fits a failed stream whose client renews its lease, which looks like an idle one that can still replace its member ([0852](0852-idle-stream-without-a-pipeline.md)). The command names the file and the remedy. |
| An overwrite through the gateway at a quota ([1048](1048-http-overwrite-at-a-quota.md)) | A temporary file outside the directory would need write access there, and would inherit another group and ACL. The error stays. |
| A killed gateway's `._COPYING_` file | Gateways share no state, so only the server could remove it, by its name. It would then also delete a client's file of such a name. |
