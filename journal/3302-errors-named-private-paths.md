# Bug: errors named paths in private directories

Found by an independent tester (a model).

**Symptom.** Any user could list the namespace by opening `/.reserved/.inodes/N/x`, or by calling `fsync` with each file id. An open also told existing names from absent ones.

**Cause.** An open checked search access last, as HDFS does. A lease error printed the path of any file id.

**Fix.** An open checks search access first, like every other call, and the check that names an ancestor is now private to `PathResolver`. The errors of a writer's calls name
the file id. We read every other use of `DirectoryTree.getPath` in an error: each follows a search check of that path, or a check of its whole subtree.

**Cost.** An open of an absent file below a directory that the user cannot search now fails with `AccessControlException`, where HDFS has `FileNotFoundException`.

**Test.** `PermissionsTest.errorsRevealNothingBelowADirectoryThatTheUserCannotSearch`.
