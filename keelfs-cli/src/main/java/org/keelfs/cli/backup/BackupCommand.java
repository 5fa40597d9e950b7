package org.keelfs.cli.backup;

import picocli.CommandLine.Command;

/** {@code keelfs backup}. */
@Command(
        name = "backup",
        description = "Backs up and restores the metadata. File contents stay on the storage nodes.",
        subcommands = {CreateCommand.class, RestoreCommand.class})
public final class BackupCommand {}
