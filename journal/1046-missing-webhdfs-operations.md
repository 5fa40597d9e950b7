# Ordinary calls of Hadoop's WebHDFS client failed

**Found by** an independent tester (a model).

**Cause.** The gateway lacked `GET_BLOCK_LOCATIONS`, `GETFILELINKSTATUS`, `GETTRASHROOTS` and `GETSTATUS`, which its documentation did not exclude.

**Fix.** It serves them.

**Test.** `HttpGatewayIT.servesLinkStatusCapacityTrashRootsAndLocatedBlocks` fails without the fix. The reproduction passes.

**Cost.** None.
