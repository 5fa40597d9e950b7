package org.keelfs.metadata.namespace.service;

import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.location.ReaderLocations;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.object.Compactions;
import org.keelfs.metadata.namespace.object.ObjectChanges;
import org.keelfs.metadata.namespace.object.ObjectQueries;
import org.keelfs.metadata.namespace.object.UploadExpirer;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.write.StagedFiles;
import org.keelfs.metadata.s3.SecretEncryption;

/** Wires the calls of S3 gateways, and the expiry of their uploads. */
final class ObjectHandlers {
    private final UploadExpirer expirer;

    ObjectHandlers(
            CallHandlers handlers,
            CallSupport support,
            StagedFiles stagedFiles,
            ReaderLocations locations,
            ReportProgress reports,
            ClusterSecret secret,
            Clock clock) {
        expirer = new UploadExpirer(support, clock);
        ObjectQueries queries = new ObjectQueries(support, locations, reports, new SecretEncryption(secret), clock);
        ObjectChanges changes = new ObjectChanges(support, stagedFiles);
        Compactions compactions = new Compactions(support, changes, clock);
        handlers.addQuery(ClientRequest.FindCompaction.class, compactions::findJob)
                .addVoidChange(ClientRequest.StartCompaction.class, compactions::startCompaction)
                .addVoidChange(ClientRequest.CommitCompaction.class, compactions::commitCompaction);
        handlers.addQuery(ClientRequest.OpenObject.class, queries::openObject)
                .addQuery(ClientRequest.ListObjects.class, queries::listObjects)
                .addQuery(ClientRequest.ListUploads.class, queries::listUploads)
                .addQuery(ClientRequest.GetCredential.class, queries::getCredential)
                .addQuery(
                        ClientRequest.ListBuckets.class,
                        (_, _) -> support.state().getS3Registry().listBuckets())
                .addQuery(ClientRequest.CheckUpload.class, changes::checkUpload)
                .addVoidChange(ClientRequest.StartUpload.class, changes::startUpload)
                .addChange(
                        ClientRequest.StageObject.class,
                        changes::stageObject,
                        (call, stage, outcome) -> stagedFiles.repeatResult(
                                call,
                                stage.request(),
                                CallHandlers.requireType(outcome, NamespaceEdit.CREATE_FIELD_NUMBER)))
                .addChange(ClientRequest.CommitObject.class, changes::commitObject, (_, _, outcome) -> outcome.value())
                .addVoidChange(ClientRequest.DeleteObject.class, changes::deleteObject);
    }

    /** Called every second outside safe mode. */
    void runMaintenance() {
        expirer.runSlice();
    }
}
