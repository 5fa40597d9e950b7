package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.fs.permission.AclEntry;

/** The part of a stored-data fixture that needs feature version 2. Existing fixtures hold exactly this. */
record SharedDirectory(FileSystem fileSystem, String path) {
    private static final List<AclEntry> ENTRIES = AclEntry.parseAclSpec("user:bob:r-x,default:group:lab:rwx", true);
    private static final long NAME_QUOTA = 100;
    private static final long SPACE_QUOTA_BYTES = 1L << 40;

    void write() throws IOException {
        Path directory = new Path(path);
        fileSystem.mkdirs(directory);
        fileSystem.modifyAclEntries(directory, ENTRIES);
        fileSystem.setQuota(directory, NAME_QUOTA, SPACE_QUOTA_BYTES);
        fileSystem.mkdirs(new Path(directory, "child"));
    }

    void verify() throws IOException {
        Path directory = new Path(path);
        assertThat(fileSystem.getAclStatus(directory).getEntries()).containsAll(ENTRIES);
        assertThat(fileSystem.getAclStatus(new Path(directory, "child")).getEntries())
                .contains(ENTRIES.getLast());
        assertThat(fileSystem.getQuotaUsage(directory))
                .returns(NAME_QUOTA, QuotaUsage::getQuota)
                .returns(SPACE_QUOTA_BYTES, QuotaUsage::getSpaceQuota)
                .returns(2L, QuotaUsage::getFileAndDirectoryCount);
    }
}
