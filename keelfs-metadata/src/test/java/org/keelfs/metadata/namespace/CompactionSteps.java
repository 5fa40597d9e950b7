package org.keelfs.metadata.namespace;

import java.util.List;
import java.util.stream.Stream;
import org.keelfs.metadata.api.ClientRequest.CheckUpload;
import org.keelfs.metadata.api.ClientRequest.CommitCompaction;
import org.keelfs.metadata.api.ClientRequest.CommitObject;
import org.keelfs.metadata.api.ClientRequest.FindCompaction;
import org.keelfs.metadata.api.ClientRequest.StartCompaction;
import org.keelfs.metadata.api.ClientRequest.StartUpload;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.CompactionJob;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.StartUploadRequest;

/** The calls with which a gateway uploads and compacts an object in the bucket at {@code directory}. */
record CompactionSteps(NamespaceFixture fixture, String directory) {
    /** Uploads an object with a block for each part. */
    void uploadParts(String key, List<Integer> partLengths) {
        uploadParts(key, partLengths, "tag");
    }

    void uploadParts(String key, List<Integer> partLengths, String etag) {
        ObjectName name =
                ObjectName.newBuilder().setDirectory(directory).setKey(key).build();
        CommitObjectRequest.Builder commit = CommitObjectRequest.newBuilder().setName(name);
        commit.getAttributesBuilder().setEtag(etag).addHeadersBuilder().setName("content-type");
        commit.getAttributesBuilder().addHeadersBuilder().setName("x-amz-meta-md5chksum");
        fixture.call(
                new StartUpload(StartUploadRequest.newBuilder().setName(name).build()));
        String stagingDirectory = fixture.call(new CheckUpload(commit.build())).getStagingDirectory();
        for (int length : partLengths) {
            String path = stagingDirectory + "/" + commit.getSourceFileIdsCount();
            fixture.writeFile(path, length);
            commit.addSourceFileIds(fixture.getStatus(path).fileId());
        }
        fixture.call(new CommitObject(commit.build()));
    }

    /** Takes the next job and writes its copy. */
    CommitCompaction prepareCommit() {
        return prepareCommit(fixture.call(new FindCompaction()));
    }

    /** Like {@link #prepareCommit()}, but skips the jobs of other files than {@code fileId}. */
    CommitCompaction prepareCommit(long fileId) {
        return prepareCommit(Stream.generate(() -> fixture.call(new FindCompaction()))
                .takeWhile(CompactionJob::hasObject)
                .filter(job -> job.getObject().getFileId() == fileId)
                .findFirst()
                .orElseThrow());
    }

    private CommitCompaction prepareCommit(CompactionJob job) {
        fixture.call(new StartCompaction());
        fixture.writeFile(job.getCopyPath(), job.getObject().getLength());
        return new CommitCompaction(CommitCompactionRequest.newBuilder()
                .setFileId(job.getObject().getFileId())
                .setEtag(job.getObject().getAttributes().getEtag())
                .setCopyFileId(fixture.getStatus(job.getCopyPath()).fileId())
                .build());
    }
}
