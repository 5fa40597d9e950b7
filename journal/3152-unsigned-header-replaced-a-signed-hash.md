# Bug: an unsigned header turned off a presigned URL's payload hash

An independent tester (a model) stored other bytes through a URL that had signed `X-Amz-Content-Sha256`, by adding the header `x-amz-content-sha256: UNSIGNED-PAYLOAD`.
That header alone may be unsigned, and headers replace the parameters of the same name. It now needs a signature if the query states another hash, in any case of letters.
It may still add a check to a URL that signs none. The test is `S3GatewayIT.letsNoUnsignedHeaderReplaceTheSignedPayloadHash`.
