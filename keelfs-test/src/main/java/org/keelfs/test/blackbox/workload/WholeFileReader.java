package org.keelfs.test.blackbox.workload;

import static org.keelfs.test.blackbox.history.WholeFile.FINAL_NAME;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.WholeFile;

/** Queries the whole files of every writer. */
record WholeFileReader(WholeFileClient client, WholeFiles files, RandomGenerator random) implements Actor {
    @Override
    public void runStep() throws InterruptedException {
        Optional<WholeFile> file = files.drawFile(random);
        if (file.isPresent()) {
            Request query = drawQuery(file.get());
            client.recordCall(query);
        }
    }

    private Request drawQuery(WholeFile file) {
        List<Kind> kinds = client.getQueryKinds();
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        int end = 1 + random.nextInt(file.length());
        if (random.nextBoolean()) {
            end = Math.min(file.length(), Math.ceilDiv(end, file.blockBytes()) * file.blockBytes());
        }
        int offset = random.nextBoolean() ? 0 : random.nextInt(end);
        return switch (kind) {
            case GET_RANGE, GET_LOCATIONS -> file.createRequest(kind, FINAL_NAME, offset, end - offset);
            case GET_PREFIX_CHECKSUM -> file.createRequest(kind, FINAL_NAME, 0, end);
            default -> file.createRequest(kind, FINAL_NAME, 0, file.length());
        };
    }
}
