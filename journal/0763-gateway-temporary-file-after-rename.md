# A temporary file outlived its upload

**Found by** an independent tester (a model).

**Symptom.** If its directory was renamed, an interrupted upload left its `._COPYING_` file.

**Cause.** The cleanup used the original path, and gave up after one error.

**Fix.** The cleanup names the directory by its id, and continues in the background. The file's own id was rejected: after a rename whose reply was lost, it names the finished upload.

**Test.** `HttpGatewayIT.removesTemporaryFileFromRenamedDirectory` fails without the fix. The original reproduction passes.

**Cost.** One more call for each upload. If the directory is renamed between the create and that call, an empty temporary file remains.
