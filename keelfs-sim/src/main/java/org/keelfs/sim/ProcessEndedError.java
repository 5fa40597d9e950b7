package org.keelfs.sim;

/** Unwinds the stack of a simulated process that halted or crashed in the middle of a task. */
public final class ProcessEndedError extends Error {
    ProcessEndedError(String message) {
        super(message);
    }
}
