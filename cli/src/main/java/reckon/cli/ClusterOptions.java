package reckon.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Which cluster a command talks to. */
final class ClusterOptions {
    static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Where the manual and the systemd units keep them. It tells even a job that is started without the variables. */
    private static final Path SETTINGS_OF_A_REAL_CLUSTER = Path.of("/etc/reckon");

    @Option(
            names = "--cluster",
            paramLabel = "C",
            description =
                    "A local cluster's folder, or coordinators as HOST:PORT,HOST:PORT. Default: RECKON_CLUSTER. Without either, a local cluster in your data folder is started and stopped.")
    @Nullable
    String cluster = variable("RECKON_CLUSTER");

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description =
                    "With addresses: the folder with the cluster's token and ca.pem. Default: RECKON_CREDENTIALS.")
    @Nullable
    String credentials = variable("RECKON_CREDENTIALS");

    <T> T with(Duration patience, Function<Client, T> work) throws IOException {
        return with(patience, false, work);
    }

    /** The options that lead another command to the same cluster. */
    List<String> words() {
        return Lists.join(
                cluster == null ? List.of() : List.of("--cluster", cluster),
                credentials == null ? List.of() : List.of("--credentials", credentials));
    }

    /** For work on a cluster that may have no majority. */
    <T> T repairing(Duration patience, Function<Client, T> work) throws IOException {
        return with(patience, true, work);
    }

    private <T> T with(Duration patience, boolean forRepair, Function<Client, T> work) throws IOException {
        Optional<LocalCluster> local = local();
        if (local.isEmpty()) {
            return work.apply(remote(patience));
        }
        return cluster == null
                ? withOwn(local.get(), forRepair, work)
                : work.apply(local.get().client(patience));
    }

    Optional<LocalCluster> local() throws IOException {
        if (cluster == null) {
            return Optional.of(ownUnlessSetUpForAnother());
        }
        boolean addresses = cluster.matches("[^/]*:[0-9]+") && !Files.isDirectory(Path.of(cluster));
        return addresses ? Optional.empty() : Optional.of(new LocalCluster(Path.of(cluster)));
    }

    /** The user's own cluster has other keys and series, so it would bill a night of the real one again. */
    private LocalCluster ownUnlessSetUpForAnother() throws IOException {
        LocalCluster own = LocalCluster.ofUser();
        if (credentials != null || Files.exists(SETTINGS_OF_A_REAL_CLUSTER)) {
            String sign = credentials != null
                    ? "the credentials " + credentials + " are given"
                    : SETTINGS_OF_A_REAL_CLUSTER + " exists";
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "no cluster is named, but " + sign
                            + ", as for a real one. Give --cluster or set RECKON_CLUSTER. For your private cluster, name "
                            + own.folder() + " after `reckon cluster start --dir` with it.");
        }
        return own;
    }

    private static @Nullable String variable(String name) {
        String value = System.getenv(name);
        return value == null || value.isEmpty() ? null : value;
    }

    /** Of a cluster that is not local. */
    List<Address> addresses() {
        return Arrays.stream(String.valueOf(cluster).split(","))
                .map(Address::parse)
                .toList();
    }

    private Client remote(Duration patience) {
        if (credentials == null) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "a cluster given by addresses needs --credentials or RECKON_CREDENTIALS");
        }
        return new Client(addresses(), new Credentials(Path.of(credentials)), patience);
    }

    /** Commands share the user's own cluster, and the last one to leave stops it unless a run goes on. */
    private static <T> T withOwn(LocalCluster own, boolean forRepair, Function<Client, T> work) throws IOException {
        Path lock = Files.createDirectories(own.folder()).resolve("users.lock");
        try (FileChannel users = FileChannel.open(lock, CREATE, WRITE, READ)) {
            try (var _ = users.lock(0, 1, true)) {
                Layout.Size size = own.size();
                LocalCluster started = forRepair
                        ? LocalCluster.startForRepair(own.folder(), size)
                        : LocalCluster.startForUse(own.folder(), size);
                return work.apply(started.client(PATIENCE));
            } finally {
                try (var alone = users.tryLock(0, 1, false)) {
                    if (alone != null && own.storedLayout().isPresent() && own.isIdle(PATIENCE)) {
                        own.stop();
                    }
                }
            }
        }
    }
}
