package org.keelfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.keelfs.cli.admin.AdminCommand;
import org.keelfs.cli.backup.BackupCommand;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.cluster.ClusterCommand;
import org.keelfs.cli.config.ClientConfCommand;
import org.keelfs.cli.config.SettingsCommand;
import org.keelfs.cli.demo.DemoCommand;
import org.keelfs.cli.demo.TrainCommand;
import org.keelfs.cli.node.ClientRouterCommand;
import org.keelfs.cli.node.FormatCommand;
import org.keelfs.cli.node.GatewayCommand;
import org.keelfs.cli.node.JournalNodeCommand;
import org.keelfs.cli.node.LibraryPreloader;
import org.keelfs.cli.node.MetadataServerCommand;
import org.keelfs.cli.node.RouterCommand;
import org.keelfs.cli.node.S3GatewayCommand;
import org.keelfs.cli.node.ServerArguments;
import org.keelfs.cli.node.StorageNodeCommand;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.WaitTimeoutException;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.metadata.api.ErrorKind;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/keelfs}. */
@Command(
        name = "keelfs",
        description = "An HDFS-compatible file store whose metadata server restarts in seconds.",
        scope = CommandLine.ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Keelfs.Version.class,
        usageHelpWidth = 100,
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Success.",
            "1:The command was refused or failed, or a check found a problem.",
            "2:The command line or the configuration is invalid.",
            "3:No suitable server could be reached, or a wait timed out."
        })
public final class Keelfs {
    /** Reads the version from the jar's manifest. */
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "KeelFS "
                        + Objects.requireNonNullElse(
                                Keelfs.class.getPackage().getImplementationVersion(), "(unpackaged)")
            };
        }
    }

    /** The subcommands, in the order of the help text. */
    static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            FormatCommand.class,
            TrainCommand.class,
            MetadataServerCommand.class,
            RouterCommand.class,
            JournalNodeCommand.class,
            StorageNodeCommand.class,
            GatewayCommand.class,
            S3GatewayCommand.class,
            FsCommand.class,
            WatchCommand.class,
            AdminCommand.class,
            BackupCommand.class,
            ClientConfCommand.class,
            ClientRouterCommand.class,
            SettingsCommand.class);

    private Keelfs() {}

    public static void main(String[] arguments) {
        PrintWriter err = new PrintWriter(System.err, true, UTF_8);
        if (arguments.length > 0 && arguments[0].equals("metadata-server")) {
            LibraryPreloader.startThreads();
            ServerArguments.tryParse(List.of(arguments)).ifPresent(command -> System.exit(runCommand(command, err)));
        }
        System.exit(run(new PrintWriter(System.out, true, UTF_8), err, arguments));
    }

    /** Runs a command that picocli has not parsed, with the same error messages and exit codes. */
    private static int runCommand(Callable<Integer> command, PrintWriter err) {
        try {
            try {
                return command.call();
            } catch (Exception error) {
                return reportError(error, err);
            }
        } catch (Exception bug) {
            bug.printStackTrace(err);
            return ExitCode.FAILURE;
        }
    }

    /** Runs a command and returns its {@link ExitCode}. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine commandLine = new CommandLine(new Keelfs());
        // Building the model of every subcommand takes about 100 ms, which would add to a restart's outage.
        String firstArgument = arguments.length > 0 ? arguments[0] : "";
        List<Class<?>> selected = SUBCOMMANDS.stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(firstArgument))
                .toList();
        (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
        return execute(commandLine, out, err, arguments);
    }

    /** Runs {@code commandLine} with KeelFS's option syntax, error messages and exit codes. */
    public static int execute(CommandLine commandLine, PrintWriter out, PrintWriter err, String... arguments) {
        int exitCode = commandLine
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Keelfs::parseDuration)
                .setParameterExceptionHandler(Keelfs::reportUsageError)
                .setExecutionExceptionHandler((error, failedCommand, parseResult) -> reportError(error, err))
                .execute(arguments);
        out.flush();
        err.flush();
        return exitCode;
    }

    private static Duration parseDuration(String text) {
        try {
            return ConfigKey.parseDuration(text.strip());
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(
                    "expected a duration such as 500ms, 30s, 10m or 2h, got '" + text + "'");
        }
    }

    private static int reportUsageError(CommandLine.ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("keelfs: " + error.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(error, err);
        if (command.getSubcommands().isEmpty()) {
            err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(err);
        }
        return ExitCode.USAGE;
    }

    /** Prints expected errors as one message. Any other is a bug, and picocli prints its stack trace. */
    private static int reportError(Exception error, PrintWriter err) throws Exception {
        Exception cause =
                error instanceof UncheckedIOException unchecked ? requireNonNull(unchecked.getCause()) : error;
        int exitCode = switch (cause) {
            case ConfigurationException _ -> ExitCode.USAGE;
            case WaitTimeoutException _ -> ExitCode.UNAVAILABLE;
            case AdminException refusal when refusal.getKind() == ErrorKind.RETRIABLE -> ExitCode.UNAVAILABLE;
            case IOException _ -> ExitCode.FAILURE;
            default -> throw error;
        };
        // The message of a FileSystemException is often only the path.
        boolean messageLacksCause = cause instanceof FileSystemException fileError && fileError.getReason() == null;
        err.println("keelfs: " + cause.getMessage()
                + (messageLacksCause ? ": " + cause.getClass().getSimpleName().replace("Exception", "") : ""));
        return exitCode;
    }
}
