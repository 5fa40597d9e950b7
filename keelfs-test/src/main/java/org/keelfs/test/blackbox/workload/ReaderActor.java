package org.keelfs.test.blackbox.workload;

import java.io.InputStream;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.Path;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

/** Opens files, including those under construction, and reads them to the end. */
record ReaderActor(RecordingClient client, DataFiles files, RandomGenerator random) implements Actor {
    @Override
    public void runStep() throws InterruptedException {
        Optional<String> path = files.drawPath(random);
        if (path.isPresent()) {
            readFile(Kind.READ, path.get());
        }
    }

    Reply readFile(Kind kind, String path) throws InterruptedException {
        return client.recordCall(Request.forFile(kind, path), fileSystem -> {
            try (InputStream input = fileSystem.open(new Path(path))) {
                byte[] bytes = input.readAllBytes();
                return Reply.ofFile(bytes.length, Content.computeChecksums(bytes));
            }
        });
    }
}
