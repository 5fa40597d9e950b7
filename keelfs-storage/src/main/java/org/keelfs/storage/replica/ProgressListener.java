package org.keelfs.storage.replica;

import java.io.IOException;

/** Runs between the steps of an operation whose duration grows with the replica's length. An exception ends the operation. */
public interface ProgressListener {
    void onProgress() throws IOException;
}
