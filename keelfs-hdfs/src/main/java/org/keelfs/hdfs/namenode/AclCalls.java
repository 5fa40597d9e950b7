package org.keelfs.hdfs.namenode;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto.AclEntryScopeProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.ModifyAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveAclRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveDefaultAclRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.SetAclRequestProto;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.AclStatus;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl.Operation;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;

/** The calls of ClientNamenodeProtocol that read and change access control lists. */
record AclCalls(CallRouter router) {
    void addMethods() {
        router.addVoidMethod(
                "setAcl",
                SetAclRequestProto.parser(),
                request -> decodeChange(request.getSrc(), Operation.REPLACE, request.getAclSpecList()));
        router.addVoidMethod(
                "modifyAclEntries",
                ModifyAclEntriesRequestProto.parser(),
                request -> decodeChange(request.getSrc(), Operation.MODIFY_ENTRIES, request.getAclSpecList()));
        router.addVoidMethod(
                "removeAclEntries",
                RemoveAclEntriesRequestProto.parser(),
                request -> decodeChange(request.getSrc(), Operation.REMOVE_ENTRIES, request.getAclSpecList()));
        router.addVoidMethod(
                "removeDefaultAcl",
                RemoveDefaultAclRequestProto.parser(),
                request -> decodeChange(request.getSrc(), Operation.REMOVE_DEFAULT, List.of()));
        router.addVoidMethod(
                "removeAcl",
                RemoveAclRequestProto.parser(),
                request -> decodeChange(request.getSrc(), Operation.REMOVE_ALL, List.of()));

        router.addMethod(
                "getAclStatus",
                GetAclStatusRequestProto.parser(),
                request -> new GetAclStatus(request.getSrc()),
                AclCalls::encodeStatus);
    }

    private static ChangeAcl decodeChange(String path, Operation operation, List<AclEntryProto> entries) {
        return new ChangeAcl(
                path, operation, entries.stream().map(AclCalls::decodeEntry).toList());
    }

    private static AclEntry decodeEntry(AclEntryProto entry) {
        return new AclEntry(
                entry.getScope() == AclEntryScopeProto.DEFAULT,
                AclEntry.Type.valueOf(entry.getType().name()),
                entry.getName(),
                entry.getPermissions().getNumber());
    }

    private static GetAclStatusResponseProto encodeStatus(AclStatus status) {
        AclStatusProto.Builder result = AclStatusProto.newBuilder()
                .setOwner(status.owner())
                .setGroup(status.group())
                .setSticky((status.permission() & 01000) != 0)
                .setPermission(FsPermissionProto.newBuilder().setPerm(status.permission()));
        for (AclEntry entry : status.entries()) {
            AclEntryProto.Builder encoded = result.addEntriesBuilder()
                    .setScope(entry.defaultScope() ? AclEntryScopeProto.DEFAULT : AclEntryScopeProto.ACCESS)
                    .setType(
                            AclEntryProto.AclEntryTypeProto.valueOf(entry.type().name()))
                    .setPermissions(AclEntryProto.FsActionProto.forNumber(entry.access()));
            if (!entry.name().isEmpty()) {
                encoded.setName(entry.name());
            }
        }
        return GetAclStatusResponseProto.newBuilder().setResult(result).build();
    }
}
