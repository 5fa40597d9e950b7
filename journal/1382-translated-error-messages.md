# With translated system messages, a damaged inode was never repaired

**Found by.** A developer (a model), in the limit that [1061](1061-unreadable-header-or-inode.md) records.

**Cause.** A storage node recognizes EIO, EUCLEAN and EBADMSG by their English messages, and the launcher kept the user's language.

**Fix.** The launcher sets `LANGUAGE=C`, which outranks every locale variable for messages and changes nothing else.

**Test.** `ReleaseArchiveIT.launcherDisablesTranslatedSystemErrorMessages` got a German message without the fix. It can fail only where the
C library's translations are installed. No damaged inode was tried with a translated locale.

**Cost.** System errors in the output of `keelfs` are in English, like its own messages.
