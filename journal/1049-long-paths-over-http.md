# The gateway refused paths within the limit

**Found by** an independent tester (a model).

**Cause.** A request's header could have 64 KiB, but a character takes up to 9 bytes in a URL. The temporary name of an upload also lengthened its path.

**Fix.** A header may have 160 KiB. If the temporary path is too long, it names its directory by file id.

**Test.** `HttpGatewayIT.uploadsToAPathOfTheGreatestLength`. The reproduction passes.

**Cost.** The missing parents of such a path get mode 755.
