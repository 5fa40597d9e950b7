package org.keelfs.metadata.admin;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.namespace.object.UploadExpirer;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.s3.S3Registry;
import org.keelfs.metadata.s3.SecretEncryption;
import org.keelfs.metadata.s3.proto.AccessKey;
import org.keelfs.metadata.s3.proto.AccessKeyList;
import org.keelfs.metadata.s3.proto.Bucket;
import org.keelfs.metadata.s3.proto.BucketList;
import org.keelfs.metadata.s3.proto.S3RegistryEdit;

/** The operator calls for S3 access keys and buckets. Only the active server answers them. */
public record S3Operations(
        ClusterView cluster, EditLog editLog, NamespaceState namespace, SecretEncryption encryption) {
    public static final AdminOperation<S3RegistryEdit, ActionResult> CHANGE =
            new AdminOperation<>("s3-change", S3RegistryEdit.parser(), ActionResult.parser());
    public static final AdminOperation<Empty, AccessKeyList> LIST_KEYS =
            new AdminOperation<>("s3-keys", Empty.parser(), AccessKeyList.parser());
    public static final AdminOperation<Empty, BucketList> LIST_BUCKETS =
            new AdminOperation<>("s3-buckets", Empty.parser(), BucketList.parser());

    /** Encrypts every secret under the current signing key, so that the earlier keys can be retired. */
    public static final AdminOperation<Empty, ActionResult> REENCRYPT_KEYS =
            new AdminOperation<>("s3-reencrypt", Empty.parser(), ActionResult.parser());

    private static final int MAX_KEYS_PER_RECORD = 500;
    private static final int MAX_BUCKET_COUNT = 1000;
    private static final int MAX_USER_BYTES = 255;
    private static final Pattern KEY_ID = Pattern.compile("[A-Za-z0-9]{16,128}");
    private static final Pattern SECRET = Pattern.compile("[!-~]{32,128}");
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

    /** The paths of a gateway's monitoring endpoints. */
    private static final List<String> RESERVED_BUCKET_NAMES = List.of("health", "ready", "metrics");

    public void addHandlers(AdminHandlers handlers) {
        handlers.add(CHANGE, (operator, edit, reply) -> reply.succeed(changeRegistry(operator, edit)))
                .add(LIST_KEYS, (_, _, reply) -> reply.succeed(listKeys()))
                .add(REENCRYPT_KEYS, (operator, _, reply) -> reply.succeed(reencryptKeys(operator)))
                .add(
                        LIST_BUCKETS,
                        (_, _, reply) -> reply.succeed(namespace.getS3Registry().listBuckets()));
    }

    private AccessKeyList listKeys() {
        AccessKeyList.Builder list = AccessKeyList.newBuilder();
        for (AccessKey key : namespace.getS3Registry().listKeys()) {
            list.addKeysBuilder()
                    .setId(key.getId())
                    .setUser(key.getUser())
                    .setUnusable(
                            encryption.secret().findKey(key.getClusterKeyId()).isEmpty());
        }
        return list.build();
    }

    private ActionResult reencryptKeys(Operator operator) {
        int signingKeyId = encryption.secret().getSigningKey().getId();
        List<AccessKey> keys = namespace.getS3Registry().listKeys().stream()
                .filter(key -> key.getClusterKeyId() != signingKeyId)
                .map(encryption::decryptKey)
                .filter(Objects::nonNull)
                .map(encryption::encryptKey)
                .toList();
        for (List<AccessKey> batch : Lists.partition(keys, MAX_KEYS_PER_RECORD)) {
            appendEdit(
                    operator,
                    "s3 encrypt " + batch.size() + " secrets anew",
                    S3RegistryEdit.newBuilder().addAllReencryptedKeys(batch));
        }
        return RepairOperations.createResult("Encrypted " + keys.size() + " secrets anew");
    }

    private ActionResult changeRegistry(Operator operator, S3RegistryEdit edit) throws ClientException {
        return RepairOperations.createResult(
                switch (edit.getEntryCase()) {
                    case KEY ->
                        edit.getRemove() ? removeKey(operator, edit.getKey().getId()) : addKey(operator, edit.getKey());
                    case BUCKET ->
                        edit.getRemove()
                                ? removeBucket(operator, edit.getBucket().getName())
                                : addBucket(operator, edit.getBucket());
                    case ENTRY_NOT_SET ->
                        throw new ClientException(ErrorKind.INVALID_ARGUMENT, "the request has no key and no bucket");
                });
    }

    private String addKey(Operator operator, AccessKey request) throws ClientException {
        AccessKey key = AccessKey.newBuilder()
                .setId(request.getId())
                .setUser(request.getUser())
                .setSecret(request.getSecret())
                .build();
        checkArgument(KEY_ID.matcher(key.getId()).matches(), "an access key id must be 16 to 128 letters and digits");
        checkArgument(
                SECRET.matcher(key.getSecret()).matches(), "a secret must be 32 to 128 printable ASCII characters");
        checkArgument(
                !key.getUser().isEmpty()
                        && key.getUserBytes().size() <= MAX_USER_BYTES
                        && key.getUser().chars().noneMatch(Character::isISOControl),
                "the user name must be 1 to " + MAX_USER_BYTES + " bytes without control characters");
        AccessKey existing = namespace.getS3Registry().findKey(key.getId());
        if (existing == null || !key.equals(encryption.decryptKey(existing))) {
            checkArgument(existing == null, "the access key id " + key.getId() + " is in use");
            appendAddition(
                    operator,
                    "s3 key add " + key.getId() + " for " + key.getUser(),
                    S3RegistryEdit.newBuilder().setKey(encryption.encryptKey(key)));
        }
        return "Added the access key " + key.getId() + " of user " + key.getUser();
    }

    private String removeKey(Operator operator, String keyId) throws ClientException {
        checkArgument(namespace.getS3Registry().findKey(keyId) != null, "no access key has the id " + keyId);
        appendEdit(
                operator,
                "s3 key remove " + keyId,
                S3RegistryEdit.newBuilder()
                        .setKey(AccessKey.newBuilder().setId(keyId))
                        .setRemove(true));
        return "Removed the access key " + keyId;
    }

    private String addBucket(Operator operator, Bucket request) throws ClientException {
        String name = request.getName();
        checkArgument(
                BUCKET_NAME.matcher(name).matches() && !RESERVED_BUCKET_NAMES.contains(name),
                "a bucket name must be 3 to 63 lower-case letters, digits, dots and hyphens, start and end with a letter or a"
                        + " digit, and be none of " + RESERVED_BUCKET_NAMES + "; got '" + name + "'");
        int inode = UploadExpirer.findDirectory(namespace, request.getDirectory());
        checkArgument(inode != 0, "'" + request.getDirectory() + "' is not the absolute path of an existing directory");
        Bucket bucket = Bucket.newBuilder()
                .setName(name)
                .setDirectory(namespace.getTree().getPath(inode))
                .setCreationTime(request.getCreationTime())
                .build();
        checkArgument(
                bucket.getDirectoryBytes().size() <= ObjectPaths.MAX_BUCKET_DIRECTORY_BYTES,
                "the path of a bucket's directory must have at most " + ObjectPaths.MAX_BUCKET_DIRECTORY_BYTES
                        + " bytes");
        S3Registry registry = namespace.getS3Registry();
        Bucket existing = registry.findBucket(name);
        if (existing == null || !existing.getDirectory().equals(bucket.getDirectory())) {
            checkArgument(existing == null, "the bucket " + name + " exists with another directory");
            checkArgument(
                    !registry.isBucketDirectory(bucket.getDirectory()),
                    bucket.getDirectory() + " has a bucket already");
            checkArgument(
                    registry.getBucketCount() < MAX_BUCKET_COUNT, "there are " + MAX_BUCKET_COUNT + " buckets already");
            appendAddition(
                    operator,
                    "s3 bucket add " + name + " " + bucket.getDirectory(),
                    S3RegistryEdit.newBuilder().setBucket(bucket));
        }
        return "The bucket " + name + " serves " + bucket.getDirectory();
    }

    private String removeBucket(Operator operator, String name) throws ClientException {
        Bucket bucket = namespace.getS3Registry().findBucket(name);
        if (bucket == null) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "no bucket has the name " + name);
        }
        appendEdit(
                operator,
                "s3 bucket remove " + name,
                S3RegistryEdit.newBuilder()
                        .setBucket(Bucket.newBuilder().setName(name))
                        .setRemove(true));
        int stagingRoot = UploadExpirer.findStagingRoot(namespace, bucket);
        return "Removed the bucket " + name + ". Its files stay in " + bucket.getDirectory()
                + (stagingRoot == 0
                        ? ""
                        : ". Unfinished uploads no longer expire: delete "
                                + namespace.getTree().getPath(stagingRoot));
    }

    private void appendAddition(Operator operator, String description, S3RegistryEdit.Builder edit)
            throws ClientException {
        checkArgument(
                !namespace.getS3Registry().isFull(),
                "there are " + S3Registry.MAX_ENTRY_COUNT + " access keys and buckets already");
        appendEdit(operator, description, edit);
    }

    private void appendEdit(Operator operator, String description, S3RegistryEdit.Builder edit) {
        editLog.append(
                RepairOperations.createRecord(cluster, operator, description).setS3Registry(edit));
    }

    private static void checkArgument(boolean condition, String message) throws ClientException {
        if (!condition) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, message);
        }
    }
}
