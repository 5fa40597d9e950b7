# The remaining entries of a listing

**Found by** an independent tester (a model). A listing of 3,500 entries reported 2500, 2500, 2500 and 0 remaining (`namespace/listing-remaining-count-wrong`).

**Cause.** The count included the entries before `startAfter`. The treap of children stores no subtree sizes.

**Fix.** `ChildCounter` counts the subtrees after `startAfter`, and caches the sizes below one node in 256, the top of the treap.
A link or unlink invalidates its path. A first count that exceeds one slice holds the call. Sizes in the rows would have needed a
new format and a conversion, and a plain count would make a whole listing quadratic; neither was built.

**Test.** `ListingTest.countsTheEntriesAfterEachPageOfAChangingDirectory`.

**Rerun.** 2500, 1500, 500, 0.

**Cost.** One map entry on the heap for 256 entries of each directory of over two pages that was listed. No format change.
