package org.keelfs.test.simulation;

import java.util.List;

/** The planted bugs that only a simulation with {@code --compactions} can catch. */
final class CompactionBugs {
    static final List<PlantedBug> ALL = List.of(
            new PlantedBug(
                    "A compaction undoes a change of its object",
                    "metadata.namespace.object.Compactions",
                    "|| !objects.getAttributes(file).getEtag().equals(request.getEtag())",
                    ""),
            new PlantedBug(
                    "A compaction replaces the blocks of an open file",
                    "metadata.namespace.object.Compactions",
                    "&& !state.isOpenForWriting(file)",
                    ""),
            new PlantedBug(
                    "A compaction does not wait for a stream",
                    "metadata.namespace.read.QueryCalls",
                    "postponements.postponeCompaction(inode);",
                    ""),
            new PlantedBug(
                    "A compaction changes the ETag",
                    "metadata.namespace.StoredObjects",
                    ".setOpaqueEtag(getOpaqueETag(file))",
                    ""));

    private CompactionBugs() {}
}
