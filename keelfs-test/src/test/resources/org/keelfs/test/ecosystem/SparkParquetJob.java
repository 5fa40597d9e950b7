import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.sha2;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Writes partitioned Parquet to the path in its argument, and reads it back. Spark retries no task. */
public final class SparkParquetJob {
    private static final int ROW_COUNT = 600_000;
    private static final int TASK_COUNT = 24;
    private static final int CHROMOSOME_COUNT = 6;

    public static void main(String[] arguments) throws Exception {
        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", "false")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.driver.bindAddress", "127.0.0.1")
                .config("spark.local.dir", "spark-local")
                .getOrCreate()) {
            AtomicInteger finishedTaskCount = new AtomicInteger();
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd event) {
                    if (finishedTaskCount.incrementAndGet() == 3) {
                        System.out.println("failover point reached");
                    }
                }
            });
            Dataset<Row> expected = spark.range(0, ROW_COUNT, 1, TASK_COUNT)
                    .withColumn("digest", sha2(col("id").cast("string"), 256))
                    .withColumn("chromosome", col("id").mod(CHROMOSOME_COUNT).cast("int"));
            expected.write().partitionBy("chromosome").parquet(arguments[0]);
            Dataset<Row> actual = spark.read().parquet(arguments[0]);
            requireEqual("rows", ROW_COUNT, actual.count());
            requireEqual("missing rows", 0, expected.exceptAll(actual).count());
            requireEqual(
                    "rows of one partition",
                    ROW_COUNT / CHROMOSOME_COUNT,
                    actual.where("chromosome = 3").count());
        }
    }

    private static void requireEqual(String name, long expected, long actual) {
        if (actual != expected) {
            throw new AssertionError("expected " + expected + " " + name + ", got " + actual);
        }
    }
}
