# Bugs: the attempts of one SDK request were unrelated

An independent tester (a model) killed a gateway after it had committed an upload with `If-Match`. Another writer built on that object, and then the SDK's retry got 412, so a read-modify-write loop applied its change twice.
The invocation id was stored with the object, and went with it. Another tester showed the reverse order: [a first attempt that commits after its retry](3157-changes-that-outlived-their-clients.md).
Probes cancel that attempt after a partition, but not on a frozen machine, or once its call is in the network.

From version 5 the server keeps a ring of 2^20 requests, by a hash of the user, the key and the id (`InvocationTable`). A conditional commit stores its ETag there in its own record, and a repeat with those bytes
succeeds and changes nothing. An attempt above the first stores its number before it is decided, and lower attempts are then refused. So a retried delete reaches the server even for an absent key.

| Option | Result |
| --- | --- |
| Hand the ids on to the replacing object | Not built. A delete or a rename loses them. |
| The retry cache | Not built. A record has one call identity, which its RPC needs, and a client for each request would evict the real ones. |
| A row for every request | Not built. At 5,000 uploads a second the ring would hold 200 s, and first attempts without a condition need none. |

**Cost.** Up to 40 MB in the server and its checkpoints, and one more record for each key of a retry. A request that the ring has forgotten is treated as before.

The tests are `S3GatewayIT.answersTheRetryOfAConditionalUploadAfterAnotherHasReplacedIt` and `refusesAnAttemptThatArrivesAfterItsRetry`.
