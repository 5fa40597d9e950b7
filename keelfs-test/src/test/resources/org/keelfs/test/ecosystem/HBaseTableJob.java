import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** Creates a table, puts rows in rounds until its standard input ends, and then reads every row back. */
public final class HBaseTableJob {
    private static final TableName TABLE = TableName.valueOf("variants");
    private static final byte[] COLUMN = {'v'};
    private static final int THREAD_COUNT = 8;
    private static final int ROWS_PER_ROUND = 4000;
    private static final int ROUNDS_PER_FLUSH = 3;

    public static void main(String[] arguments) throws Exception {
        var threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        Future<Integer> endOfInput = threads.submit(() -> System.in.read());
        try (Connection connection = ConnectionFactory.createConnection();
                Admin admin = connection.getAdmin()) {
            admin.createTable(
                    TableDescriptorBuilder.newBuilder(TABLE)
                            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(COLUMN))
                            .build(),
                    new byte[][] {{0x40}, {(byte) 0x80}, {(byte) 0xc0}});
            int round = 0;
            while (!endOfInput.isDone()) {
                if (round % ROUNDS_PER_FLUSH == 1) {
                    admin.flush(TABLE);
                }
                int firstRow = round * ROWS_PER_ROUND;
                List<Callable<Long>> writers = IntStream.range(0, THREAD_COUNT)
                        .<Callable<Long>>mapToObj(
                                thread -> () -> putRows(connection, firstRow + thread, firstRow + ROWS_PER_ROUND))
                        .toList();
                long startNanos = System.nanoTime();
                long maxPutNanos = 0;
                for (Future<Long> writer : threads.invokeAll(writers)) {
                    maxPutNanos = Math.max(maxPutNanos, writer.get());
                }
                System.out.printf(
                        "finished round %d in %d ms, longest put %d ms%n",
                        ++round, (System.nanoTime() - startNanos) / 1_000_000, maxPutNanos / 1_000_000);
            }
            verifyRows(connection, round * ROWS_PER_ROUND);
        }
    }

    /** Returns the longest put's duration in nanoseconds. */
    private static long putRows(Connection connection, int firstRow, int endRow) throws Exception {
        long maxPutNanos = 0;
        try (Table table = connection.getTable(TABLE)) {
            for (int row = firstRow; row < endRow; row += THREAD_COUNT) {
                long startNanos = System.nanoTime();
                // Reversed bits spread consecutive rows over the regions.
                table.put(new Put(Bytes.toBytes(Integer.reverse(row))).addColumn(COLUMN, COLUMN, createValue(row)));
                maxPutNanos = Math.max(maxPutNanos, System.nanoTime() - startNanos);
            }
        }
        return maxPutNanos;
    }

    private static void verifyRows(Connection connection, int expectedRowCount) throws Exception {
        int rowCount = 0;
        try (Table table = connection.getTable(TABLE);
                ResultScanner scanner = table.getScanner(COLUMN)) {
            for (Result result : scanner) {
                int row = Integer.reverse(Bytes.toInt(result.getRow()));
                if (row < 0 || row >= expectedRowCount || !Arrays.equals(result.value(), createValue(row))) {
                    throw new IllegalStateException("Row " + row + " has a value that was never written");
                }
                rowCount++;
            }
        }
        if (rowCount != expectedRowCount) {
            throw new IllegalStateException("Expected " + expectedRowCount + " rows, got " + rowCount);
        }
        System.out.println("verified " + rowCount + " rows");
    }

    private static byte[] createValue(int row) {
        byte[] value = new byte[1 + row % 2000];
        new Random(row).nextBytes(value);
        return value;
    }
}
