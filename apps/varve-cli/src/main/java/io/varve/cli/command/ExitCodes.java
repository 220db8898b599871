package io.varve.cli.command;

/** The exit codes of {@code varve}. Scripts depend on these values. */
public final class ExitCodes {
    public static final int SUCCESS = 0;
    public static final int FAILED = 1;
    public static final int USAGE_ERROR = 2;
    public static final int VERSION_CONFLICT = 3;
    public static final int UNCERTAIN_OUTCOME = 4;
    public static final int IDENTITY_REUSED = 5;
    public static final int SUPERSEDED = 6;

    private ExitCodes() {}
}
