package reckon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.peers.Role;

@Command(name = "credentials", description = "Makes the certificates and the token of a cluster of real machines.")
final class CredentialsCommand implements Callable<Integer> {
    private static final String HOSTS = "The coordinators' names, for curl and browsers to verify.";

    static final class ClusterFolder {
        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "The cluster's folder of secrets. It has the authority's key, so keep it off the nodes.")
        @Nullable
        Path folder;

        @Mixin
        Printer printer;

        Credentials credentials() {
            return new Credentials(NodeOptions.required(folder, "--dir"));
        }

        int done(Credentials written, String text) {
            printer.print(Map.of("dir", written.folder().toString()), () -> text);
            return Main.DONE;
        }
    }

    @Mixin
    ClusterFolder fresh;

    @Option(names = "--hosts", split = ",", paramLabel = "HOST", description = HOSTS)
    List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Credentials made = Certificates.create(fresh.credentials().folder(), hosts);
        return fresh.done(
                made,
                "Wrote the cluster's secrets to " + made.folder() + ". Keep it off the nodes: `reckon credentials"
                        + " issue` makes their folders from it. A client needs token and ca.pem.");
    }

    @Command(name = "issue", description = "Makes a folder with only what coordinators, or workers, need.")
    int issue(
            @Parameters(paramLabel = "coordinator|worker") Role role,
            @Mixin ClusterFolder cluster,
            @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.") Path out,
            @Option(names = "--hosts", split = ",", paramLabel = "HOST", description = HOSTS) @Nullable
                    List<String> names)
            throws IOException {
        Credentials issued = Certificates.issue(cluster.credentials(), role, names == null ? List.of() : names, out);
        return cluster.done(
                issued,
                "Wrote a " + role + "'s credentials to " + out
                        + (role == Role.COORDINATOR ? ", with the token in " + cluster.folder : ""));
    }

    @Command(name = "rotate", description = "Adds a new authority to ca.pem, which signs from now on.")
    int rotate(@Mixin ClusterFolder cluster) throws IOException {
        Certificates.rotate(cluster.credentials());
        return cluster.done(
                cluster.credentials(),
                "Give ca.pem to every client and node, and restart the nodes one by one. Then issue new folders.");
    }

    @Command(name = "drop-old", description = "Ends a rotation: leaves only the newest authority in ca.pem.")
    int dropOld(@Mixin ClusterFolder cluster) throws IOException {
        Certificates.dropOldAuthorities(cluster.credentials());
        return cluster.done(
                cluster.credentials(), "Give ca.pem to every client and node, and restart the nodes one by one.");
    }

    @Command(name = "upgrade", description = "Replaces node.key, which all nodes shared up to 0.2.0. The token stays.")
    int upgrade(@Mixin ClusterFolder cluster) throws IOException {
        Certificates.upgrade(cluster.credentials());
        return cluster.done(
                cluster.credentials(),
                "Upgraded. Now make the nodes' folders with `reckon credentials issue`, and give clients the new ca.pem.");
    }
}
