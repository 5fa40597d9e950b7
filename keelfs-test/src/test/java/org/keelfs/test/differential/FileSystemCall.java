package org.keelfs.test.differential;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.RemoteException;

/** A call that is sent to both systems by {@code user}. HDFS gets {@code referenceQuery}, whose outcome KeelFS must have for {@code query}. */
record FileSystemCall(String user, String description, Query query, Query referenceQuery) {
    FileSystemCall(String user, String description, Query query) {
        this(user, description, query, query);
    }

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

    /** Returns a call that KeelFS must deny if HDFS denies the status of {@code path}. HDFS's open checks search access last. */
    FileSystemCall requireSearchAccess(Path path) {
        return new FileSystemCall(user, description, query, fileSystem -> {
            var _ = fileSystem.exists(path);
            return query.invoke(fileSystem);
        });
    }

    String describeReferenceOutcome(DistributedFileSystem hdfs) {
        return new FileSystemCall(user, description, referenceQuery).describeOutcome(hdfs);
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
