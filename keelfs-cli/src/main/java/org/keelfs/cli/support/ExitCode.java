package org.keelfs.cli.support;

/** The exit codes of every command. */
public final class ExitCode {
    public static final int SUCCESS = 0;

    /** The command was refused or failed, or a check found a problem. */
    public static final int FAILURE = 1;

    /** The command line or the configuration is invalid, and nothing was done. */
    public static final int USAGE = 2;

    /** No suitable server could be reached, or a wait timed out. */
    public static final int UNAVAILABLE = 3;

    private ExitCode() {}
}
