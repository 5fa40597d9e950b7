# A removal through WebHDFS made a private file readable

**Found by** an independent tester (a model).

**Cause.** The home that a first removal creates had the requested mode, which is 755 except in Hadoop's shell.

**Fix.** It has mode 700.

**Test.** `TrashEmptierTest.createsAPrivateHomeWhateverModeIsRequested` fails without the fix. The reproduction passes.

**Cost.** Existing homes keep their mode.
