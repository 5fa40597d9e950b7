package org.keelfs.test.differential;

import java.io.IOException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.RemoteException;

/** A call that is sent to both systems by {@code user}. */
record FileSystemCall(String user, String description, Query query) {
    interface Query {
        /** Returns a value whose {@code toString} must be equal on both systems. */
        Object invoke(DistributedFileSystem fileSystem) throws IOException;
    }

    interface Command {
        void invoke(DistributedFileSystem fileSystem) throws IOException;
    }

    static Query returnNothing(Command command) {
        return fileSystem -> {
            command.invoke(fileSystem);
            return "ok";
        };
    }

    /** Returns the result as text, or the class of the exception. */
    String describeOutcome(DistributedFileSystem fileSystem) {
        try {
            return String.valueOf(query.invoke(fileSystem));
        } catch (RemoteException error) {
            return "remote " + error.getClassName();
        } catch (IOException | RuntimeException error) {
            return "throws " + error.getClass().getName();
        }
    }

    @Override
    public String toString() {
        return user + ": " + description;
    }
}
