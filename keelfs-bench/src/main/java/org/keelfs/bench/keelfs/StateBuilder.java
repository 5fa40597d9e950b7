package org.keelfs.bench.keelfs;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;
import java.util.SplittableRandom;
import org.keelfs.bench.dataset.BlockCatalog;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.DirectoryTree;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.synthetic.SyntheticReplicaStore;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.namespace.proto.AddBlockEdit;
import org.keelfs.metadata.namespace.proto.CloseEdit;
import org.keelfs.metadata.namespace.proto.CreateEdit;
import org.keelfs.metadata.namespace.proto.DeleteEdit;
import org.keelfs.metadata.namespace.proto.FormatEdit;
import org.keelfs.metadata.namespace.proto.IssueGenerationEdit;
import org.keelfs.metadata.namespace.proto.MkdirsEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.proto.UpdatePipelineEdit;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.NodeRegistration;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.metadata.upgrade.FeatureState;

/**
 * Builds the dataset by applying edit records to the production state, and ages it on the way: more than half of
 * the inode and block slots are reused in random order, some pipelines are recovered, and the retry cache fills.
 */
final class StateBuilder {
    private static final int ROOT_INODE = 1;
    private static final int TEMPORARY_FILE_PERCENT = 55;
    private static final int TEMPORARY_FILE_BLOCK_COUNT = 3;
    private static final int TEMPORARY_DIRECTORY_FILE_COUNT = 100;
    private static final int RECOVERED_BLOCK_PERCENT = 2;
    private static final int CLIENT_COUNT = 3_000;
    private static final int FILE_MODE = 0644;
    private static final int DIRECTORY_MODE = 0755;

    private final MetadataState state;
    private final Dataset dataset;
    private final DatasetSpec spec;
    private final BlockCatalog catalog;
    private final SplittableRandom random;

    private long timeMillis;
    private boolean cachesCalls;
    private int callCount;

    StateBuilder(MetadataState state, Dataset dataset, BlockCatalog catalog) {
        this.state = state;
        this.dataset = dataset;
        this.catalog = catalog;
        spec = dataset.getSpec();
        random = new SplittableRandom(spec.seed());
        timeMillis = dataset.getModificationTimeMillis(0);
    }

    void build(int retryCacheCapacity) {
        state.apply(FeatureState.createUpgradeRecord(FeatureVersion.NEWEST).build());
        registerNodes();
        applyEdit(NamespaceEdit.newBuilder()
                .setFormat(FormatEdit.newBuilder()
                        .setOwner(DatasetSpec.OWNER)
                        .setGroup("supergroup")
                        .setRetryCacheCapacity(retryCacheCapacity)));
        DirectoryTree directories = dataset.getDirectories();
        int[] inodes = new int[directories.getCount()];
        inodes[DirectoryTree.ROOT] = ROOT_INODE;
        freeScatteredSlots();
        int incomingInode = createDirectory(ROOT_INODE, Dataset.OPEN_FILE_DIRECTORY);
        for (int directory = 1; directory < directories.getCount(); directory++) {
            inodes[directory] =
                    createDirectory(inodes[directories.getParent(directory)], directories.getName(directory));
            int endFile = dataset.getFirstFile(directory) + dataset.getFileCount(directory);
            for (int file = dataset.getFirstFile(directory); file < endFile; file++) {
                timeMillis = dataset.getModificationTimeMillis(file);
                // Earlier calls would only be evicted again.
                cachesCalls = spec.getFileCount() - file <= retryCacheCapacity;
                writeFile(inodes[directory], file);
            }
        }

        for (int openFile = 0; openFile < spec.getOpenFileCount(); openFile++) {
            int inode =
                    createFile(incomingInode, dataset.getOpenFileName(openFile), DatasetSpec.MAX_REPLICATION, openFile);
            addDatasetBlock(inode, spec.blockCount() + openFile, DatasetSpec.MAX_REPLICATION);
        }
    }

    /** The port is a placeholder, which each node's first heartbeat corrects. */
    private void registerNodes() {
        applyRosterEdit(RosterEdit.newBuilder().setNamespaceId(random.nextLong(1, Long.MAX_VALUE)));
        for (int node = 0; node < spec.nodeCount(); node++) {
            NodeRegistration.Builder registration = NodeRegistration.newBuilder()
                    .setName(FleetSpec.getNodeName(node))
                    .setRack(FleetSpec.getRack(spec, node))
                    .setHost(FleetSpec.HOST)
                    .setPort(1);
            for (int volume = 0; volume < DatasetSpec.VOLUMES_PER_NODE; volume++) {
                registration.addVolumeIds(Long.toHexString(SyntheticReplicaStore.getVolumeId(node, volume)));
            }
            applyRosterEdit(RosterEdit.newBuilder().setRegistration(registration));
        }
    }

    private void writeFile(int parentInode, int file) {
        int replication = dataset.getReplication(file);
        int inode = createFile(parentInode, dataset.getFileName(file), replication, 0);
        int blockCount = dataset.getBlockCount(file);
        for (int position = 0; position < blockCount; position++) {
            addDatasetBlock(inode, dataset.getFirstBlock(file) + position, replication);
        }
        closeFile(inode, dataset.getBlockLength(file, blockCount - 1));
    }

    private void addDatasetBlock(int inode, int block, int replication) {
        AddBlockEdit addition = createBlockEdit(inode, block, replication);
        long blockId = applyEdit(NamespaceEdit.newBuilder().setAddBlock(addition));
        if (random.nextInt(100) < RECOVERED_BLOCK_PERCENT) {
            applyEdit(NamespaceEdit.newBuilder()
                    .setIssueGeneration(IssueGenerationEdit.newBuilder().setInode(inode)));
            applyEdit(NamespaceEdit.newBuilder()
                    .setUpdatePipeline(UpdatePipelineEdit.newBuilder()
                            .setInode(inode)
                            .setGeneration(state.blocks().getLastIssuedStamp(blockId))
                            .addAllMembers(addition.getMembersList())));
        }
        catalog.setBlock(block, blockId, state.blocks().getStamp(blockId));
    }

    private AddBlockEdit createBlockEdit(int inode, int block, int replication) {
        AddBlockEdit.Builder edit = AddBlockEdit.newBuilder().setInode(inode).setPreviousLength(spec.blockSize());
        for (int replica = 0; replica < replication; replica++) {
            edit.addMembers(dataset.getPlacement().getNode(block, replica));
        }
        return edit.build();
    }

    /** Writes temporary files and deletes them in random order, which leaves their slots for the dataset. */
    private void freeScatteredSlots() {
        int[] files = new int[(int) ((long) spec.getFileCount() * TEMPORARY_FILE_PERCENT / 100)];
        IntArrayList directories = new IntArrayList();
        for (int index = 0; index < files.length; index++) {
            if (index % TEMPORARY_DIRECTORY_FILE_COUNT == 0) {
                directories.add(createDirectory(ROOT_INODE, "temporary_" + index));
            }
            files[index] = createFile(directories.topInt(), dataset.getFileName(index), 1, 0);
            for (int position = 0; position < TEMPORARY_FILE_BLOCK_COUNT; position++) {
                applyEdit(NamespaceEdit.newBuilder().setAddBlock(createBlockEdit(files[index], index, 1)));
            }
            closeFile(files[index], spec.blockSize());
        }
        IntArrayList.wrap(IntArrays.shuffle(files, Random.from(random))).forEach(this::deleteFile);
        directories.forEach(this::deleteFile);
    }

    private int createDirectory(int parentInode, String name) {
        return (int) applyEdit(NamespaceEdit.newBuilder()
                .setMkdirs(MkdirsEdit.newBuilder().setPath(createPath(parentInode, name, DIRECTORY_MODE))));
    }

    private int createFile(int parentInode, String name, int replication, int writerIndex) {
        return (int) applyEdit(NamespaceEdit.newBuilder()
                .setCreate(CreateEdit.newBuilder()
                        .setPath(createPath(parentInode, name, FILE_MODE))
                        .setReplication(replication)
                        .setBlockSize(spec.blockSize())
                        .setClientName("DFSClient_sequencer_" + writerIndex)
                        .setClientHost(FleetSpec.HOST)));
    }

    private void closeFile(int inode, long lastLength) {
        applyEdit(NamespaceEdit.newBuilder()
                .setClose(CloseEdit.newBuilder().setInode(inode).setLastLength(lastLength)));
    }

    private void deleteFile(int inode) {
        applyEdit(NamespaceEdit.newBuilder().setDelete(DeleteEdit.newBuilder().setInode(inode)));
    }

    private static NewPath.Builder createPath(int parentInode, String name, int mode) {
        return NewPath.newBuilder()
                .setParent(parentInode)
                .addNames(ByteString.copyFromUtf8(name))
                .setOwner(DatasetSpec.OWNER)
                .setPermission(mode);
    }

    /** Returns the id of the file or block that the edit created. */
    private long applyEdit(NamespaceEdit.Builder edit) {
        EditRecord.Builder record =
                EditRecord.newBuilder().setTimeMillis(timeMillis).setNamespace(edit);
        if (cachesCalls && (edit.hasCreate() || edit.hasDelete())) {
            record.setCall(CallIdentity.newBuilder()
                    .setClientIdHigh(1)
                    .setClientIdLow(callCount % CLIENT_COUNT)
                    .setCallId(callCount));
            callCount++;
        }
        state.apply(record.build());
        return state.namespace().getLastOutcome().id();
    }

    private void applyRosterEdit(RosterEdit.Builder edit) {
        state.apply(EditRecord.newBuilder()
                .setTimeMillis(timeMillis)
                .setRoster(edit)
                .build());
    }
}
