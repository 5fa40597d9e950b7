package org.keelfs.core.runtime;

/** A scheduled task. */
public interface Cancellable {
    /** Prevents further runs. Called on the task's event loop, it guarantees that the task does not run again. */
    void cancel();
}
