package org.keelfs.cli.admin;

import picocli.CommandLine.Command;

/** {@code keelfs admin}. */
@Command(
        name = "admin",
        description = "Shows a cluster's state and runs operator actions. It needs the cluster secret.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            StatusCommand.class,
            SafeModeCommand.class,
            AuditCommand.class,
            FailoverCommand.class,
            CheckpointCommand.class,
            WaitHealthyCommand.class,
            NodesCommand.class,
            FsckCommand.class,
            MaintenanceCommand.class,
            DecommissionCommand.class,
            BalancerCommand.class,
            DeclareLostCommand.class,
            AcceptMoveCommand.class,
            DiscardHistoryCommand.class,
            MemberCommand.JournalCommand.class,
            MemberCommand.ServerCommand.class,
            TrustJournalCommand.class,
            UpgradeCommand.class,
            SnapshotsCommand.class,
            WatchesCommand.class,
            S3Command.class,
            SecretCommand.class,
            ReloadCommand.class,
        })
public final class AdminCommand {}
