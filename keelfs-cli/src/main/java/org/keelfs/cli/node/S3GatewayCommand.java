package org.keelfs.cli.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.keelfs.s3.S3Gateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs s3-gateway}. */
@Command(
        name = "s3-gateway",
        description = "Serves the S3 API in the foreground. It keeps no state and needs no cluster secret.")
public final class S3GatewayCommand implements Callable<Integer> {
    @Mixin
    private GatewayRunner runner;

    @Option(names = "--port", defaultValue = "9878", description = "Default: ${DEFAULT-VALUE}.")
    private int port;

    @Option(
            names = "--domain",
            paramLabel = "NAME",
            description = "Also serve virtual-hosted URLs, whose host is BUCKET.NAME. Repeatable.")
    private List<String> domains = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        return runner.runGateway(
                port,
                (configuration, clientConfiguration, address) ->
                        new S3Gateway(configuration, clientConfiguration, address, domains));
    }
}
