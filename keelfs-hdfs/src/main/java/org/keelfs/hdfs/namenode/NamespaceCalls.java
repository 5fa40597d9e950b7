package org.keelfs.hdfs.namenode;

import com.google.protobuf.ByteString;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ConcatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetOwnerRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetPermissionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetQuotaRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetReplicationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetReplicationResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.ListXAttrsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.ListXAttrsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.RemoveXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.SetXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrSetFlagProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ExtendedAttribute;

/** The calls of ClientNamenodeProtocol that change the directory tree and the attributes of its entries. */
final class NamespaceCalls {
    private final CallRouter router;

    NamespaceCalls(CallRouter router) {
        this.router = router;
    }

    void addMethods() {
        addTreeMethods();
        addAttributeMethods();
        addExtendedAttributeMethods();
    }

    private void addTreeMethods() {
        router.addMethod(
                "mkdirs",
                MkdirsRequestProto.parser(),
                request -> new ClientRequest.Mkdirs(
                        request.getSrc(),
                        request.getMasked().getPerm(),
                        (request.hasUnmasked() ? request.getUnmasked() : request.getMasked()).getPerm(),
                        request.getCreateParent()),
                result -> MkdirsResponseProto.newBuilder().setResult(result).build());
        router.addMethod(
                "rename",
                RenameRequestProto.parser(),
                request -> new ClientRequest.Rename(request.getSrc(), request.getDst()),
                result -> RenameResponseProto.newBuilder().setResult(result).build());
        router.addVoidMethod(
                "rename2",
                Rename2RequestProto.parser(),
                request -> new ClientRequest.Rename2(
                        request.getSrc(), request.getDst(), request.getOverwriteDest(), request.getMoveToTrash()));
        router.addMethod(
                "delete",
                DeleteRequestProto.parser(),
                request -> new ClientRequest.Delete(request.getSrc(), request.getRecursive()),
                result -> DeleteResponseProto.newBuilder().setResult(result).build());
        router.addVoidMethod(
                "concat",
                ConcatRequestProto.parser(),
                request -> new ClientRequest.Concat(request.getTrg(), List.copyOf(request.getSrcsList())));
    }

    private void addAttributeMethods() {
        router.addVoidMethod("setQuota", SetQuotaRequestProto.parser(), NamespaceCalls::decodeSetQuota);
        router.addVoidMethod(
                "setPermission",
                SetPermissionRequestProto.parser(),
                request -> new ClientRequest.SetPermission(
                        request.getSrc(), request.getPermission().getPerm()));
        router.addVoidMethod(
                "setOwner",
                SetOwnerRequestProto.parser(),
                request -> new ClientRequest.SetOwner(
                        request.getSrc(),
                        convertEmptyToNull(request.getUsername()),
                        convertEmptyToNull(request.getGroupname())));
        router.addVoidMethod(
                "setTimes",
                SetTimesRequestProto.parser(),
                request -> new ClientRequest.SetTimes(request.getSrc(), request.getMtime(), request.getAtime()));
        router.addMethod(
                "setReplication",
                SetReplicationRequestProto.parser(),
                request -> new ClientRequest.SetReplication(request.getSrc(), request.getReplication()),
                result -> SetReplicationResponseProto.newBuilder()
                        .setResult(result)
                        .build());
    }

    private void addExtendedAttributeMethods() {
        router.addVoidMethod(
                "setXAttr",
                SetXAttrRequestProto.parser(),
                request -> new ClientRequest.SetXAttr(
                        request.getSrc(),
                        decodeAttribute(request.getXAttr()),
                        (request.getFlag() & XAttrSetFlagProto.XATTR_CREATE_VALUE) != 0,
                        (request.getFlag() & XAttrSetFlagProto.XATTR_REPLACE_VALUE) != 0));
        router.addVoidMethod(
                "removeXAttr",
                RemoveXAttrRequestProto.parser(),
                request -> new ClientRequest.RemoveXAttr(request.getSrc(), decodeAttribute(request.getXAttr())));
        router.addMethod(
                "getXAttrs",
                GetXAttrsRequestProto.parser(),
                request -> new ClientRequest.GetXAttrs(
                        request.getSrc(),
                        request.getXAttrsList().stream()
                                .map(NamespaceCalls::decodeAttribute)
                                .toList()),
                attributes -> GetXAttrsResponseProto.newBuilder()
                        .addAllXAttrs(encodeAttributes(attributes))
                        .build());
        router.addMethod(
                "listXAttrs",
                ListXAttrsRequestProto.parser(),
                request -> new ClientRequest.GetXAttrs(request.getSrc(), List.of()),
                attributes -> ListXAttrsResponseProto.newBuilder()
                        .addAllXAttrs(encodeAttributes(attributes))
                        .build());
    }

    private static ClientRequest.SetQuota decodeSetQuota(SetQuotaRequestProto request) {
        if (request.hasStorageType()) {
            throw new IllegalArgumentException("KeelFS has no quotas by storage type, got " + request.getStorageType());
        }
        return new ClientRequest.SetQuota(
                request.getPath(), request.getNamespaceQuota(), request.getStoragespaceQuota());
    }

    private static @Nullable String convertEmptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }

    private static ExtendedAttribute decodeAttribute(XAttrProto attribute) {
        return new ExtendedAttribute(
                ExtendedAttribute.Namespace.valueOf(attribute.getNamespace().name()),
                attribute.getName(),
                ByteString.copyFrom(attribute.getValue().asReadOnlyByteBuffer()));
    }

    private static List<XAttrProto> encodeAttributes(List<ExtendedAttribute> attributes) {
        return attributes.stream()
                .map(attribute -> XAttrProto.newBuilder()
                        .setNamespace(XAttrProto.XAttrNamespaceProto.valueOf(
                                attribute.namespace().name()))
                        .setName(attribute.name())
                        .setValue(ResultEncoder.encodeBytes(attribute.value()))
                        .build())
                .toList();
    }
}
