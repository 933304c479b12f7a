package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import reckon.coordinator.CoordinatorConfig;
import reckon.coordinator.CoordinatorNode;
import reckon.coordinator.Ports;
import reckon.input.store.InputRoots;
import reckon.local.Layout;
import reckon.local.TemporaryCluster;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.plan.Installation;
import reckon.sample.MadeUpJob;
import reckon.site.SiteMessage;
import reckon.site.SiteService;
import reckon.task.Folders;
import reckon.worker.WorkerNode;

/** The launcher records this once for each build, as the JVM's ahead-of-time cache. */
@Command(name = "rehearse", hidden = true, description = "Plays coordinator, workers and client in one process.")
final class RehearseCommand implements Callable<Integer> {
    private static final int ROWS = 1_000_000;
    private static final int ROW_GROUPS = 8;

    /** Not the usual spelling of loopback, so a client speaks TLS to it. */
    private static final String LOOPBACK_WITH_TLS = "[::ffff:127.0.0.1]";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(TemporaryCluster.usualParent(), "reckon-")
                .toRealPath();
        try {
            Credentials credentials = Certificates.create(folder.resolve("credentials"), List.of());
            Address address = Address.parse(Layout.onFreePorts(Layout.Size.forThisMachine())
                    .coordinators()
                    .getFirst());
            CoordinatorConfig config = new CoordinatorConfig(
                    "alone",
                    folder.resolve("coordinator"),
                    new TreeMap<>(Map.of("alone", address)),
                    credentials,
                    InputRoots.anywhere());
            CoordinatorNode.initialize(config);
            try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                    var _ = worker("one", folder, address, credentials);
                    var _ = worker("two", folder, address, credentials)) {
                return playClient(folder, address, credentials);
            }
        } finally {
            Folders.deleteIfPossible(folder);
        }
    }

    private static WorkerNode worker(String id, Path folder, Address coordinator, Credentials credentials)
            throws IOException {
        List<String> coordinators = List.of(Ports.forWorkers(coordinator).toString());
        WorkerNode.Settings settings = new WorkerNode.Settings(
                id,
                id,
                new Address(coordinator.host(), 0),
                coordinators,
                folder.resolve(id),
                1,
                600 << 20,
                Long.MAX_VALUE,
                InputRoots.anywhere());
        return new WorkerNode(
                settings, credentials, List.of(SiteMessage.class), new SiteService(settings.inputRoots())::handle);
    }

    private static int playClient(Path folder, Address coordinator, Credentials credentials)
            throws IOException, InterruptedException {
        Path input = folder.resolve("input");
        MadeUpJob.write(input, 0, ROWS, ROW_GROUPS);
        Path pipeline = Files.writeString(folder.resolve("pipeline.sql"), MadeUpJob.sql());
        List<String> planning = List.of(pipeline.toString(), "--input", input.toString(), "--set", "unread=1");
        // The workers' port turns the client away, but only after the handshake that a real cluster would need.
        String addresses =
                LOOPBACK_WITH_TLS + ":" + Ports.forWorkers(coordinator).port() + "," + coordinator;
        List<String> cluster = List.of(
                "--cluster", addresses, "--credentials", credentials.folder().toString(), "--json");
        int worstExitCode = Stream.of(
                        List.of(List.of("explain"), planning, cluster),
                        List.of(List.of("run", "--key", "first"), planning, cluster),
                        List.of(List.of("status"), cluster))
                .mapToInt(parts -> Main.execute(joined(parts).toArray(String[]::new)))
                .max()
                .orElseThrow();
        Process client = Installation.reckon(
                        List.of(),
                        joined(List.of(
                                List.of("run", "--key", "second", "--again", "--allow-duplicates"), planning, cluster)))
                .inheritIO()
                .start();
        return Math.max(worstExitCode, client.waitFor());
    }

    private static List<String> joined(List<List<String>> parts) {
        return parts.stream().flatMap(List::stream).toList();
    }
}
