# Bugs: S3 requests that widened access

An independent tester (a model) found these, and a reviewer (a model) the last one. The rule now: no S3 request gives anyone access that they did not have. The tests are in `ObjectCallsTest`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Any user could delete an upload in a sticky bucket. A group gained write access from an ACL's mask. | New directories copied nine bits of their ancestor's mode. | They copy the mode and the access ACL. Before finalization they get the group's own entry in place of the mask. | `givesNewDirectoriesTheStickyBitAndTheAclOfTheirAncestor` |
| After two `setfacl` calls, a directory went with its last key, and came back with a removed user's entry. | The fingerprint of an implicit directory hashed the ACL's id, which the second call reused. | Version 5 hashes values. With either fingerprint, a directory stays if a new one would grant more. | `keepsADirectoryWhoseChangedAclHasTheIdOfItsFirstOne` |
| A private directory was lost after a rename, or after its parent was opened. | The fingerprint ignored the parent. | The same comparison | `keepsAPrivateDirectoryOfAnUploadAfterItsParentIsOpenedOrItIsMoved` |
| A replaced file's pair of owner and group could be freed and reused. | The assignment did not mark it for the collector. | It does. | `marksTheOwnershipOfAReplacedFileForTheCollector` |

**A wrong guess.** I first put the parent's settings into the fingerprint. Then `chmod 700` of a directory turned its subdirectories into keys, although their removal could only narrow access.

**An undone fix.** I made `x-amz-acl: private` give mode 600. A tester then showed that Debian's rclone 1.60 sends that header by default, so a plain `sync` locked out every other reader.
On Amazon S3 it equals no header, and leaves a bucket policy's readers their access. It does here too (`S3GatewayIT.takesThePrivateAclForTheDefault`).

**Not changed.** A delete of a directory's own key still gives up its settings. S3A's old marker policy sends that request after each write, and `aws s3 rm --recursive` sends the same one first,
so the server cannot tell them apart. HDFS's `create` still gives missing parents nine bits, because its results are compared with HDFS's, and its users have `mkdirs`.

**Cost.** Before finalization, a private directory whose key is deleted before its contents needs a second delete.
