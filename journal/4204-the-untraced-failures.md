# The untraced failures

**Examined by** a developer (a model).

| Failure | Result |
| --- | --- |
| `BlackBoxIT` failed seven of nine runs on two cores at feature version 2 ([0520](0520-black-box-check-of-the-final-code.md)) | One round with its seed and load on two cores of a busy machine had no violation, and took 8 minutes. One run does not show that it always passes. |
| A kill's failover was slower than in version 3 ([2570](2570-full-scale-against-the-released-version-3.md)) | Not traced. Later runs do not show it: the longest call took 0.17–0.30 s in [3590](3590-the-speed-ups-at-full-scale.md), against version 3's 0.30–0.41 s in 2570, on other machines. |
| One S3 request got status 500 ([2040](2040-s3-objects.md)) | Not traced: its log is gone. |
| A storage node exited without a message ([1082](1082-silent-exit-of-a-storage-node.md)) | Not traced. It did not recur in three rounds of the black box, which fails if a node exits by itself. |
| Two fixes rest on inferred causes ([2065](2065-an-empty-directory-was-reported-as-foreign.md), [2462](2462-a-verdict-outlived-a-finalization.md)) | Not examined |
