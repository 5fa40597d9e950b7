# `keelfs fs -text` failed for Avro and LZ4 files

**Found by** an independent tester (a model).

**Symptom.** Avro files gave `text: keelfs`. LZ4 files and `webhdfs://` paths ended with `NoClassDefFoundError`.

**Cause.** Two optional libraries of Hadoop were missing. Its Avro reader loads a new configuration, which lacked the cluster's name.

**Fix.** The release has both libraries, and the shell's configuration is visible as the resource `core-site.xml`.

**Test.** `ReleaseArchiveIT.shellHasTheLz4Codec`, formerly an expected failure, and `shellDecodesAWebHdfsResponse` failed without the fix. `DirectoryCopyIT.shellPrintsAnAvroFile` was not run without the fix, because Hadoop then looks the cluster's name up as a host.

**Cost.** The release is about 2 MB larger.
