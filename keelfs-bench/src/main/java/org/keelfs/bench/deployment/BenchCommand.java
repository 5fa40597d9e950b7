package org.keelfs.bench.deployment;

import picocli.CommandLine.Mixin;

/** A benchmark on the dataset, under the generated client load. */
public abstract class BenchCommand extends MeasurementCommand {
    @Mixin
    protected LoadOptions loadOptions;
}
