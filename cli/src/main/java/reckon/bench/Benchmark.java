package reckon.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reckon.api.ApiJson;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.plan.Installation;
import reckon.plan.ReckonException;
import reckon.work.Shelf;
import tools.jackson.databind.JsonNode;

/** Times `reckon run` as a user would call it, with the CPU time of the client and of every node. */
public record Benchmark(LocalCluster cluster, List<String> wrapper, List<String> runArguments) {
    private static final double CLOCK_TICKS_PER_SECOND = 100;

    /**
     * @param seconds from the client's start to its end
     * @param cpuSeconds meaningless when a node was killed
     * @param struck how many nodes a fault hit before the client ended
     */
    public record Timing(double seconds, double cpuSeconds, int struck, JsonNode run) {}

    /** @param earlier the runs so far. They have claimed the same day, so this one replaces the last. */
    public Timing run(String key, List<Timing> earlier, Optional<Fault> fault)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(
                "run", "--json", "--key", key, "--cluster", cluster.folder().toString()));
        if (!earlier.isEmpty()) {
            arguments.add("--replaces=" + earlier.getLast().run().path("key").asString());
        }
        arguments.addAll(runArguments);
        List<NodeProcess> targets =
                fault.map(planned -> planned.targets(cluster)).orElse(List.of());
        Path printed = cluster.folder().resolve("printed.json");
        // Or every night but the first would find its rows stored.
        Shelf.whole(cluster.warehouse()).clear();
        double cpuBefore = cpuSeconds();
        long startNanos = System.nanoTime();
        ProcessBuilder command = Installation.reckon(wrapper, arguments);
        // The client's notes go with the cluster.
        command.environment().put("XDG_DATA_HOME", cluster.folder().toString());
        Process client = command.redirectOutput(printed.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        CompletableFuture<Long> endNanos = client.onExit().thenApply(_ -> System.nanoTime());
        int struck = fault.isPresent() ? fault.get().strike(client, targets, cluster, wrapper) : 0;
        int exitCode = client.waitFor();
        double seconds = (endNanos.join() - startNanos) / 1e9;
        JsonNode run = ApiJson.MAPPER.readTree(printed);
        if (exitCode != 0) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the run failed: " + run.path("error").asString(""));
        }
        Timing timing = new Timing(seconds, cpuSeconds() - cpuBefore, struck, run);
        if (struck > 0) {
            LocalCluster.start(cluster.folder(), cluster.size(), wrapper);
        }
        return timing;
    }

    private double cpuSeconds() throws IOException {
        Duration nodes = cluster.nodes().stream()
                .map(node -> node.process().flatMap(process -> process.info().totalCpuDuration()))
                .flatMap(Optional::stream)
                .reduce(Duration.ZERO, Duration::plus);
        return nodes.toNanos() / 1e9 + endedChildrenSeconds();
    }

    /** Fields 16 and 17 of Linux's stat file. Other systems do not count the client. */
    private static double endedChildrenSeconds() throws IOException {
        Path stat = Path.of("/proc/self/stat");
        if (!Files.exists(stat)) {
            return 0;
        }
        String line = Files.readString(stat);
        String[] fromThird = line.substring(line.lastIndexOf(')') + 2).split(" ");
        return (Long.parseLong(fromThird[13]) + Long.parseLong(fromThird[14])) / CLOCK_TICKS_PER_SECOND;
    }
}
