import htsjdk.samtools.BAMIndexer;
import htsjdk.samtools.SAMFileHeader;
import htsjdk.samtools.SAMFileWriter;
import htsjdk.samtools.SAMFileWriterFactory;
import htsjdk.samtools.SAMRecord;
import htsjdk.samtools.SAMRecordIterator;
import htsjdk.samtools.SAMSequenceRecord;
import htsjdk.samtools.SamInputResource;
import htsjdk.samtools.SamReader;
import htsjdk.samtools.SamReaderFactory;
import htsjdk.samtools.seekablestream.SeekableStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Writes a sorted BAM of many blocks into the directory in its argument, indexes it, and queries regions by the index. */
public final class BamJob {
    private static final int RECORD_COUNT = 400_000;
    private static final int READ_LENGTH = 100;
    private static final int READS_PER_QUERY = 50;
    private static final int BLOCK_BYTES = 1 << 20;

    public static void main(String[] arguments) throws IOException {
        FileSystem fileSystem = FileSystem.get(new Configuration());
        Path bam = new Path(arguments[0], "sample.bam");
        Path index = bam.suffix(".bai");
        SAMFileHeader header = new SAMFileHeader();
        header.setSortOrder(SAMFileHeader.SortOrder.coordinate);
        header.addSequence(new SAMSequenceRecord("chr1", RECORD_COUNT * READ_LENGTH));
        try (SAMFileWriter writer = new SAMFileWriterFactory()
                .makeBAMWriter(header, true, fileSystem.create(bam, false, 4096, (short) 3, BLOCK_BYTES))) {
            for (int number = 0; number < RECORD_COUNT; number++) {
                if (number == RECORD_COUNT / 10) {
                    System.out.println("failover point reached");
                }
                writer.addAlignment(createRecord(header, number));
            }
        }

        SamReaderFactory readers =
                SamReaderFactory.makeDefault().enable(SamReaderFactory.Option.INCLUDE_SOURCE_IN_RECORDS);
        try (SamReader reader = readers.open(SamInputResource.of(new HadoopStream(fileSystem, bam)));
                OutputStream output = fileSystem.create(index)) {
            BAMIndexer indexer = new BAMIndexer(output, header);
            reader.forEach(indexer::processAlignment);
            indexer.finish();
        }

        try (SamReader reader = readers.open(
                SamInputResource.of(new HadoopStream(fileSystem, bam)).index(new HadoopStream(fileSystem, index)))) {
            for (int first : new Random(1).ints(100, 0, RECORD_COUNT - READS_PER_QUERY).toArray()) {
                List<String> expected = IntStream.range(first, first + READS_PER_QUERY)
                        .mapToObj(number -> createRecord(header, number).getSAMString())
                        .toList();
                try (SAMRecordIterator records = reader.queryOverlapping(
                        "chr1", first * READ_LENGTH + 1, (first + READS_PER_QUERY) * READ_LENGTH)) {
                    if (!records.stream().map(SAMRecord::getSAMString).toList().equals(expected)) {
                        throw new AssertionError("the query from record " + first + " returned other records");
                    }
                }
            }
        }
    }

    private static SAMRecord createRecord(SAMFileHeader header, int number) {
        Random random = new Random(number);
        byte[] bases = new byte[READ_LENGTH];
        byte[] qualities = new byte[READ_LENGTH];
        for (int offset = 0; offset < READ_LENGTH; offset++) {
            bases[offset] = (byte) "ACGT".charAt(random.nextInt(4));
            qualities[offset] = (byte) random.nextInt(41);
        }
        SAMRecord record = new SAMRecord(header);
        record.setReadName("read-" + number);
        record.setReferenceName("chr1");
        record.setAlignmentStart(number * READ_LENGTH + 1);
        record.setCigarString(READ_LENGTH + "M");
        record.setReadBases(bases);
        record.setBaseQualities(qualities);
        return record;
    }

    /** Adapts a Hadoop stream to htsjdk. */
    private static final class HadoopStream extends SeekableStream {
        private final Path path;
        private final long length;
        private final FSDataInputStream input;

        HadoopStream(FileSystem fileSystem, Path path) throws IOException {
            this.path = path;
            length = fileSystem.getFileStatus(path).getLen();
            input = fileSystem.open(path);
        }

        @Override
        public long length() {
            return length;
        }

        @Override
        public long position() throws IOException {
            return input.getPos();
        }

        @Override
        public void seek(long position) throws IOException {
            input.seek(position);
        }

        @Override
        public int read() throws IOException {
            return input.read();
        }

        @Override
        public int read(byte[] buffer, int offset, int count) throws IOException {
            return input.read(buffer, offset, count);
        }

        @Override
        public boolean eof() throws IOException {
            return input.getPos() == length;
        }

        @Override
        public String getSource() {
            return path.toString();
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
