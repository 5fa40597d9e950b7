# A new trash in an existing home was readable

**Found by** an independent tester (a model).

**Cause.** 1043 forced mode 700 only when `mkdirs` created the home.

**Fix.** `mkdirs` also does so when it creates `/user/NAME/.Trash` in an existing home.

**Test.** `TrashEmptierTest.createsAPrivateTrashInAnExistingHome` fails without the fix. The reproduction passes.

**Cost.** An existing trash keeps its mode.
