# A waiting download failed for good if its file was replaced

**Found by** an independent tester (a model), as a regression of [4100](4100-gateway-and-libhdfs3-without-the-first-block.md). A download that waited for an unreported first block got "Blocklist has changed", which no client retries. It used to return the new file.

**Cause.** The open is now granted at once, which fixes the version, and the wait has moved into the first read.

**Fix.** A download whose file changes before its response has started begins again. **Cost.** None.

**Test.** `OverwriteUnderStreamIT.gatewayServesTheReplacementOfAFileForWhoseFirstBlockItWaits`.
