package org.keelfs.bench.hdfs;

import java.io.IOException;
import org.keelfs.bench.dataset.DatasetSpec;

/** A child JVM that writes the dataset in HDFS's format. */
public interface ImageWriter {
    /** The NameNode's directory within the dataset directory. */
    String NAME_DIRECTORY = "name";

    void writeDataset(String datasetDirectory, DatasetSpec spec) throws IOException;
}
