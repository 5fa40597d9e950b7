package org.keelfs.metadata.admin;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import java.util.Comparator;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.WatchList;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.feed.FeedCalls;
import org.keelfs.metadata.namespace.proto.Watch;
import org.keelfs.metadata.replication.ClusterView;

/** The operator calls that list and stop the watches of the change feed. They can be repeated. */
public record WatchOperations(ClusterView cluster, EditLog editLog, ChangeFeed feed, FeedCalls calls) {
    public static final AdminOperation<Empty, WatchList> LIST =
            new AdminOperation<>("watches", Empty.parser(), WatchList.parser());

    /** The request is the watched path. */
    public static final AdminOperation<StringValue, ActionResult> STOP =
            new AdminOperation<>("stop-watch", StringValue.parser(), ActionResult.parser());

    public void addHandlers(AdminHandlers handlers) {
        handlers.add(LIST, (_, _, reply) -> reply.succeed(listWatches()))
                .add(STOP, (operator, path, reply) -> reply.succeed(stopWatch(operator, path.getValue())));
    }

    private WatchList listWatches() {
        return WatchList.newBuilder()
                .addAllWatches(feed.getWatches().stream()
                        .sorted(Comparator.comparing(Watch::getPath))
                        .toList())
                .build();
    }

    private ActionResult stopWatch(Operator operator, String path) throws ClientException {
        if (!calls.stopWatch(path)) {
            return RepairOperations.createResult(path + " has no watch");
        }
        String summary = "The watch of " + path + " is stopped";
        editLog.append(RepairOperations.createRecord(cluster, operator, "watches stop: " + summary));
        return RepairOperations.createResult(summary);
    }
}
