package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import reckon.api.Https;
import reckon.coordinator.CoordinatorConfig;
import reckon.coordinator.CoordinatorNode;
import reckon.coordinator.member.Ports;
import reckon.coordinator.rehearsal.Rehearsal;
import reckon.input.site.InputRoots;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.local.TemporaryCluster;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.peers.Role;
import reckon.plan.Installation;
import reckon.s3.StoreRehearsal;
import reckon.sample.MadeUpJob;
import reckon.site.SiteMessage;
import reckon.site.SiteService;
import reckon.task.Folders;
import reckon.task.LargeTasks;
import reckon.worker.WorkerNode;

/** The launcher records this once for each build, as the JVM's ahead-of-time cache. */
@Command(name = "rehearse", hidden = true, description = "Plays coordinator, workers and client in one process.")
final class RehearseCommand implements Callable<Integer> {
    private static final int ROWS = 1_000_000;
    private static final int TEXT_FILES = 300;
    private static final int TEXT_ROWS = 1000;
    private static final int ROW_GROUPS = 8;

    /** Not the usual spelling of loopback, so a client speaks TLS to it. */
    private static final String LOOPBACK_WITH_TLS = "[::ffff:127.0.0.1]";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(TemporaryCluster.usualParent(), "reckon-")
                .toRealPath();
        try {
            Credentials credentials = Certificates.create(folder.resolve("credentials"), List.of());
            // Every node's first act is a look at the warehouse.
            StoreRehearsal.run(null, () -> false);
            StoreRehearsal.run(Https.of(credentials, Role.WORKER), () -> false);
            Address address = Address.parse(Layout.onFreePorts(Layout.Size.forThisMachine())
                    .coordinators()
                    .getFirst());
            CoordinatorConfig config = new CoordinatorConfig(
                    "alone",
                    new NodeProcess(folder, "alone", "coordinator").folder(),
                    new TreeMap<>(Map.of("alone", address)),
                    credentials,
                    InputRoots.anywhere());
            CoordinatorNode.initialize(config);
            try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                    var _ = worker("one", folder, address, credentials);
                    var _ = worker("two", folder, address, credentials)) {
                int exitCode = playClient(folder, address);
                LargeTasks.rehearse();
                return exitCode;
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

    private static int playClient(Path folder, Address coordinator) throws IOException, InterruptedException {
        Path input = folder.resolve("input");
        MadeUpJob.write(input, 0, ROWS, ROW_GROUPS);
        Rehearsal.bindHere(input);
        Path pipeline = Files.writeString(folder.resolve("pipeline.sql"), MadeUpJob.sql());
        List<String> planning = List.of(pipeline.toString(), "--input", input.toString(), "--set", "unread=1");
        // The workers' port turns the client away, but only after the handshake that a real cluster would need.
        List<String> addresses =
                List.of(LOOPBACK_WITH_TLS + ":" + Ports.forWorkers(coordinator).port(), coordinator.toString());
        new LocalCluster(folder).store(Layout.of(addresses, Layout.Size.forThisMachine()));
        List<String> cluster = List.of("--cluster", folder.toString(), "--json");
        int worstExitCode = Stream.of(
                        List.of(List.of("explain"), planning, cluster),
                        List.of(List.of("run", "--key", "first"), planning, cluster),
                        List.of(List.of("run", "--key", "text"), ofText(folder), cluster),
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

    /** A pipeline and an input of many CSV files, whose survey shares no code with that of Parquet. */
    private static List<String> ofText(Path folder) throws IOException {
        Path input = Files.createDirectories(folder.resolve("text"));
        for (int file = 0; file < TEXT_FILES; file++) {
            StringBuilder text = new StringBuilder("id,kind,amount,day,seen,open\n");
            for (int id = file * TEXT_ROWS; id < (file + 1) * TEXT_ROWS; id++) {
                text.append(id + ",k" + id % 7 + "," + id % 1000 / 100.0 + ",2020-01-1" + id % 9 + ",2020-01-01 10:00:0"
                        + id % 9 + "," + (id % 3 == 0) + "\n");
            }
            // An old file is not waited for.
            Files.setLastModifiedTime(Files.writeString(input.resolve(file + ".csv"), text), FileTime.fromMillis(1));
        }
        Path pipeline = Files.writeString(
                folder.resolve("text.sql"),
                "CREATE TABLE t AS SELECT kind, day, sum(amount), max(seen), min(id) FROM read_csv('*.csv') WHERE open GROUP BY ALL");
        return List.of(pipeline.toString(), "--input", input.toString());
    }

    private static List<String> joined(List<List<String>> parts) {
        return parts.stream().flatMap(List::stream).toList();
    }
}
