# A `chmod` during an upload left its temporary file

**Found by.** An independent tester (a model), `gateway-leaves-temporary-file-after-chmod`.

**Cause.** The final rename and the cleanup both need write access to the directory, and the cleanup gave up at the first denial.

**Fix.** Partial. It is repeated every minute for an hour. The gateway acts only as the request's user, so it cannot delete the file meanwhile.

**Test.** `TemporaryFilesTest.deletesTheFileWhenThePermissionReturns`, which needs the fix's new parameter and so was not run without it. The reproduction passes.
`deletesTheFileWhenThePermissionReturnsAfterTwoHours` is expected to fail.

**Cost.** Up to 61 denials in the audit log for such an upload.
