# `keelfs fs` garbled names without an installed locale

**Found by** an independent tester (a model); a developer (a model) found the two related cases.

**Symptom.** With `LANG=en_US.UTF-8` and no such locale, `Möller.vcf` overwrote `Müller.vcf`.

**Cause.** The launcher tested the locale's name. Also, the JVM decodes a malformed argument to U+FFFD, and Hadoop silently omits a local file with a malformed name from a copied directory.

**Fix.** The launcher asks `locale charmap`. The shell refuses an argument with U+FFFD, and `StrictLocalFileSystem` refuses such a directory.

**Test.** `ReleaseArchiveIT.shellKeepsNamesDistinctWithoutAnInstalledLocale` and a case of `KeelfsTest` fail without the fix. The original reproduction passes.

**Cost.** A stored name with U+FFFD is reached through a wildcard.
