package org.keelfs.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.keelfs.hdfs.rpc.RpcStatistics;

/**
 * The values of one scrape. Names get the prefix {@code keelfs_}. The class is loaded by the first scrape, so the
 * Prometheus client costs a starting node no time, and an unmonitored one no memory.
 */
public final class Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "keelfs_";
    /** Initialized on first use. */
    private static final class Jvm {
        static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

        static {
            JvmMetrics.builder().register(REGISTRY);
        }
    }

    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    public Metrics addGauge(String name, String help, long value) {
        return addGauge(name, help, (double) value);
    }

    public Metrics addGauge(String name, String help, boolean value) {
        return addGauge(name, help, value ? 1 : 0);
    }

    public Metrics addGauge(String name, String help, double value) {
        return addGauge(name, help, Map.of(Labels.EMPTY, value));
    }

    /** Adds a gauge with one sample for each value of {@code labelName}. */
    public Metrics addGauge(String name, String help, String labelName, Map<String, ? extends Number> valuesByLabel) {
        return addGauge(name, help, createSamples(labelName, valuesByLabel));
    }

    /** Adds a counter, whose name gets the suffix {@code _total}. */
    public Metrics addCounter(String name, String help, double value) {
        return addCounter(name, help, Map.of(Labels.EMPTY, value));
    }

    /** Adds a counter with one sample for each value of {@code labelName}. */
    public Metrics addCounter(String name, String help, String labelName, Map<String, ? extends Number> valuesByLabel) {
        return addCounter(name, help, createSamples(labelName, valuesByLabel));
    }

    /** Adds a histogram of seconds with the label {@code method}. */
    Metrics addLatencies(String name, String help, Map<String, RpcStatistics.Latencies> latenciesByMethod) {
        HistogramSnapshot.Builder histogram =
                HistogramSnapshot.builder().name(PREFIX + name).help(help);
        latenciesByMethod.forEach(
                (method, latencies) -> histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .labels(Labels.of("method", method))
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(
                                RpcStatistics.getBucketBoundSeconds(), latencies.bucketCounts()))
                        .sum(latencies.totalNanos() / 1e9)
                        .build()));
        snapshots.metricSnapshot(histogram.build());
        return this;
    }

    /** Adds the standard JVM and process metrics. Their classes take memory that a small storage node cannot spare. */
    public Metrics addJvmMetrics() {
        Jvm.REGISTRY.scrape().forEach(snapshots::metricSnapshot);
        return this;
    }

    /** Returns the values in Prometheus's text format. */
    String format() throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, snapshots.build());
        return text.toString(UTF_8);
    }

    private Metrics addGauge(String name, String help, Map<Labels, Double> samples) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        samples.forEach((labels, value) -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        snapshots.metricSnapshot(gauge.build());
        return this;
    }

    private Metrics addCounter(String name, String help, Map<Labels, Double> samples) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        samples.forEach((labels, value) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        snapshots.metricSnapshot(counter.build());
        return this;
    }

    private static Map<Labels, Double> createSamples(String labelName, Map<String, ? extends Number> valuesByLabel) {
        Map<Labels, Double> samples = new HashMap<>();
        valuesByLabel.forEach((label, value) -> samples.put(Labels.of(labelName, label), value.doubleValue()));
        return samples;
    }
}
