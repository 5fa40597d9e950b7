package org.keelfs.cli.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.keelfs.gateway.HttpGateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs http-gateway}. */
@Command(
        name = "http-gateway",
        description =
                "Serves WebHDFS and plain HTTP downloads in the foreground. It keeps no state and needs no secret.")
public final class GatewayCommand implements Callable<Integer> {
    @Mixin
    private GatewayRunner runner;

    @Option(names = "--port", defaultValue = "9870", description = "Default: ${DEFAULT-VALUE}.")
    private int port;

    @Option(
            names = "--alias",
            paramLabel = "NAME",
            description = "Another host name that clients may use in URLs. Repeatable.")
    private List<String> aliases = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        return runner.runGateway(
                port,
                (configuration, clientConfiguration, address) ->
                        new HttpGateway(configuration, clientConfiguration, address, aliases));
    }
}
