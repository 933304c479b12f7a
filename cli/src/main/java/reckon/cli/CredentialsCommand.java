package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.net.Certificates;
import reckon.plan.ReckonException;

@Command(name = "credentials", description = "Makes the certificates and the token of a cluster of real machines.")
final class CredentialsCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "A new folder. Every node needs a copy; a client needs only token and ca.pem.")
    Path folder;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "The coordinators' names, for curl and browsers to verify.")
    List<String> hosts = new ArrayList<>();

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(folder)) {
            throw new ReckonException(ReckonException.Kind.USAGE, folder + " exists already");
        }
        Certificates.create(folder, hosts);
        printer.print(
                Map.of("dir", folder.toString()), () -> "Wrote ca.pem, node.pem, node.key and token to " + folder);
        return Main.DONE;
    }
}
