# Downloads of one open file delayed all others

**Found by** an independent tester (a model).

**Symptom.** With its node hung, 50 downloads of an open file delayed another download by 20 s. Entry 0766 introduced this.

**Cause.** The eight shared permits were held while the server waited for the file's members.

**Fix.** Each open file has its own permits.

**Test.** `BlockListsTest.slowOpenFileDelaysNoOtherFile` fails without the fix. The original reproduction passes.

**Cost.** Replies for many different open files can be decoded at once.
