# Bugs: edge cases of S3 and WebHDFS

An independent tester (a model) found each of these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With virtual-hosted URLs, the keys `ready`, `health` and `metrics` returned the monitoring pages. | Only the path was matched. | A bucket's host has no such pages. | `S3GatewayIT.servesNoMonitoringPageAtTheHostOfABucket` |
| AWS's native client could not download an empty object. | It needs `ActualObjectSize` in the 416, and `Content-Range` for `partNumber=1`. | Both are sent. | `answersTheFirstRequestsOfTheCommonRuntime` |
| A repeated part made a completion fail with `InvalidPart`. | The commit names parts by the file ids of an earlier listing. | The gateway lists again while the listing changes. | `completesAnUploadWhileAPartIsSentAgain` |
| `CREATE` with `overwrite=true` got 404 beside a delete. | The file vanished between two checks. | It then counts as absent. | `HttpGatewayIT.acceptsAnOverwriteBesideADelete` |
| `rclone sync` failed for good once a directory had become a file. | One path cannot be both, and rclone deletes last. | The manual names `--delete-before`. | None |
