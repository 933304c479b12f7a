package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.bench.Benchmark;
import reckon.bench.Fault;
import reckon.example.PreparedNight;
import reckon.local.Layout;
import reckon.local.TemporaryCluster;
import reckon.plan.Plural;
import tools.jackson.databind.JsonNode;

/** Scripts compare commits by this command, so its options and its last line do not change. */
@Command(
        name = "bench",
        description =
                "Generates a night, settles it on a fresh local cluster, and checks every output. The last line has the seconds and the CPU seconds of all processes, client included, of the median run.",
        sortOptions = false)
final class BenchCommand implements Callable<Integer> {
    @Mixin
    NightOptions night;

    @Option(names = "--hard", description = "The hard night: the filter on event_type may not pass the first dedup.")
    boolean hard;

    @Mixin
    SizeOptions size;

    @Option(names = "--cores", paramLabel = "N", description = "Pin all nodes and the client to N cores, with taskset.")
    int cores;

    @Option(names = "--first-core", paramLabel = "N", description = "The first of those cores. Default: 0.")
    int firstCore;

    @Option(names = "--plan", paramLabel = "auto|naive", description = "As for `run`.")
    String plan = "auto";

    @Option(
            names = "--runs",
            paramLabel = "N",
            description = "Runs on the same cluster, of which the first is cold. Default: 1.")
    int runs = 1;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keep nights and their reference outputs here, for the next call.")
    @Nullable
    Path folder;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND@SECONDS",
            description =
                    "After those, for each fault a calm run and a run that suffers it: destroy-worker, pause-worker, kill-leader, pause-leader, or random-kills with that mean gap.")
    List<String> faults = new ArrayList<>();

    @Parameters(paramLabel = "RUN_OPTION", description = "After --: more options for `run`, such as --without RULE.")
    List<String> runOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Layout.Size clusterSize = size.orElse(Layout.Size.forThisMachine());
        List<String> pin = cores == 0 ? List.of() : List.of("taskset", "-c", firstCore + "-" + (firstCore + cores - 1));
        List<Fault> schedule = faults.stream().map(Fault::parse).toList();
        List<Benchmark.Timing> timings = new ArrayList<>();
        try (TemporaryCluster temporary = new TemporaryCluster(
                folder == null ? TemporaryCluster.usualParent() : Files.createDirectories(folder))) {
            PreparedNight prepared =
                    PreparedNight.in(folder == null ? temporary.folder() : folder, night.night(), night.format, hard);
            List<String> arguments = new ArrayList<>(prepared.arguments());
            arguments.addAll(List.of("--plan", plan));
            arguments.addAll(runOptions);
            Benchmark benchmark = new Benchmark(temporary.start(clusterSize, pin), pin, arguments);
            for (int run = 1; run <= Math.max(1, runs); run++) {
                timings.add(benchmark.run("run-" + run, timings, Optional.empty()));
                System.out.println(describe(timings.getLast()));
            }
            for (Fault fault : schedule) {
                Benchmark.Timing calm = benchmark.run("calm-" + timings.size(), timings, Optional.empty());
                timings.add(calm);
                Benchmark.Timing troubled = benchmark.run("troubled-" + timings.size(), timings, Optional.of(fault));
                timings.add(troubled);
                System.out.println(compare(fault, calm, troubled));
            }
            for (int run = 0; run < timings.size(); run++) {
                System.out.println(prepared.check(
                        Path.of(timings.get(run).run().path("output").asString()), run));
            }
        }
        List<Benchmark.Timing> plain = timings.stream()
                .limit(Math.max(1, runs))
                .sorted(Comparator.comparingDouble(Benchmark.Timing::seconds))
                .toList();
        Benchmark.Timing median = plain.get(plain.size() / 2);
        System.out.printf(Locale.ROOT, "%.2f seconds, %.1f CPU seconds%n", median.seconds(), median.cpuSeconds());
        return Main.DONE;
    }

    private static String compare(Fault fault, Benchmark.Timing calm, Benchmark.Timing troubled) {
        JsonNode run = troubled.run();
        return String.format(
                Locale.ROOT,
                "%s struck %d: %.2f s against %.2f s calm, %.1f%% redone, %.1f%% on copies",
                fault,
                troubled.struck(),
                troubled.seconds(),
                calm.seconds(),
                100
                        * run.path("redone_seconds").asDouble()
                        / calm.run().path("task_seconds").asDouble(),
                100
                        * run.path("speculative_seconds").asDouble()
                        / calm.run().path("task_seconds").asDouble());
    }

    private static String describe(Benchmark.Timing timing) {
        JsonNode run = timing.run();
        return String.format(
                Locale.ROOT,
                "%s: %.2f s (%.2f s from submit to visible), %.1f CPU s, %.1f task s, %s, %s, %.1f MB shuffled, %s, %s",
                run.path("key").asString(),
                timing.seconds(),
                run.path("seconds").asDouble(),
                timing.cpuSeconds(),
                run.path("task_seconds").asDouble(),
                Plural.of(run.path("rounds").asInt(), "round"),
                Plural.of(run.path("waits").asInt(), "wait"),
                run.path("shuffled_bytes").asLong() / 1e6,
                Plural.of(run.path("tasks").asInt(), "task"),
                Plural.of(run.path("attempts").asInt(), "attempt"));
    }
}
