package reckon.task;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import reckon.plan.Fold;
import reckon.plan.RunSettings;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.work.Shelf;

/**
 * Runs a whole plan in this process, stage after stage, with its blocks in memory. It has no ledger and no retries:
 * it is for tests of plans, and for profiles.
 */
public final class LocalExecution implements AutoCloseable {
    /** @param receivedRows over all edges that the task reads, without broadcasts */
    public record FinishedTask(
            int stage, int task, TaskReport report, long receivedRows, double seconds, long processorNanos) {}

    /** Stands between the execution and each task. */
    public interface Shortcut {
        Shortcut NONE = (_, _, ports, compute) -> compute.apply(ports);

        TaskReport run(Stage stage, int task, TaskPorts ports, Function<TaskPorts, TaskReport> compute);
    }

    private final Path scratch;
    private final Kernel kernel;
    private final ExecutorService threads;
    private int runs;

    /** Each thread has the memory of a worker of 1 GiB. */
    public LocalExecution(Path scratch, int threads) {
        this(scratch, threads, MemorySplit.of((long) threads << 30, threads));
    }

    public LocalExecution(Path scratch, int threads, MemorySplit memory) {
        this(scratch, threads, memory, Shelf::of);
    }

    public LocalExecution(Path scratch, int threads, MemorySplit memory, Function<RunSettings, Shelf> shelves) {
        this.scratch = scratch;
        this.kernel = new Kernel(scratch, threads, memory, shelves);
        this.threads = Executors.newFixedThreadPool(
                threads,
                Thread.ofPlatform()
                        .name("task-", 0)
                        .stackSize(Kernel.STACK_BYTES)
                        .factory());
    }

    /** In UTC, with every series at its start. */
    public List<FinishedTask> run(StagePlan plan, Path input, Path out) {
        return run(plan, input, out, "UTC", new TreeMap<>());
    }

    /** Writes {@code out/table/*.parquet}, or throws the failure of the first task that failed. */
    public List<FinishedTask> run(
            StagePlan plan, Path input, Path out, String timeZone, SortedMap<String, Long> series) {
        return run(plan, input.toString(), out, timeZone, series, Shortcut.NONE);
    }

    public List<FinishedTask> run(
            StagePlan plan, String root, Path out, String timeZone, SortedMap<String, Long> series, Shortcut shortcut) {
        Path home = scratch.resolve("output");
        String warehouse = home.resolve("warehouse").toString();
        RunSettings settings = new RunSettings("local-" + runs++, root, warehouse, timeZone, series, 0);
        try {
            List<FinishedTask> finished = new ArrayList<>();
            MemoryExchange exchange = new MemoryExchange(plan, Integer.MAX_VALUE);
            for (Stage stage : plan.stages()) {
                finished.addAll(runStage(plan, settings, stage, exchange, shortcut));
                exchange.stageDone(stage);
            }
            for (StagePlan.Table table : plan.tables()) {
                collect(table, finished, Files.createDirectories(out.resolve(table.name())));
            }
            return finished;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            kernel.forget(settings.runId());
            FileUtils.deleteQuietly(home.toFile());
        }
    }

    private List<FinishedTask> runStage(
            StagePlan plan, RunSettings settings, Stage stage, MemoryExchange exchange, Shortcut shortcut) {
        List<CompletableFuture<FinishedTask>> tasks = IntStream.range(0, stage.tasks())
                .mapToObj(task -> CompletableFuture.supplyAsync(
                        () -> runTask(plan, settings, stage, task, exchange, shortcut), threads))
                .toList();
        try {
            CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)).join();
            return tasks.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private FinishedTask runTask(
            StagePlan plan, RunSettings settings, Stage stage, int task, MemoryExchange exchange, Shortcut shortcut) {
        long startNanos = System.nanoTime();
        long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        TaskReport report = shortcut.run(
                stage,
                task,
                exchange.ports(task, () -> false),
                ports -> kernel.run(
                                plan,
                                settings,
                                stage.id(),
                                task,
                                stage.id() + "-" + task,
                                foldedAhead(stage, task, ports))
                        .store());
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return new FinishedTask(
                stage.id(),
                task,
                report,
                receivedRows(exchange, stage, task),
                seconds,
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - usedNanos);
    }

    /** Tasks take turns to find none, some or all of their pages folded, or a state that has been lost. */
    private TaskPorts foldedAhead(Stage stage, int task, TaskPorts ports) {
        Map<Integer, TaskPorts.Ahead> ahead = new TreeMap<>();
        List<Fold> folds = Fold.of(stage);
        for (int index = 0; index < folds.size(); index++) {
            int turn = (stage.id() + task + index) % 4;
            Fold fold = folds.get(index);
            if (turn > 0
                    && kernel.fold(fold, null, edge -> pages(ports, edge, 0), false)
                            instanceof Fold.Outcome.Took some) {
                Fold.State state = some.state();
                boolean all = turn == 2
                        && kernel.fold(fold, state, edge -> pages(ports, edge, 1), true) instanceof Fold.Outcome.Took;
                ahead.put(
                        index,
                        new TaskPorts.Ahead(state, edge -> all ? Collections.emptyIterator() : pages(ports, edge, 1)));
                if (turn == 3 && task % 2 == 0) {
                    state.drop();
                }
            }
        }
        return new FoldedPorts(ports, ahead);
    }

    /** Every second page, from the last to the first. */
    private static Iterator<byte[]> pages(TaskPorts ports, int edge, int half) {
        List<byte[]> all = new ArrayList<>();
        ports.receive(edge).forEachRemaining(all::add);
        return IntStream.range(0, all.size())
                .filter(page -> page % 2 == half)
                .mapToObj(all::get)
                .toList()
                .reversed()
                .iterator();
    }

    private record FoldedPorts(TaskPorts ports, Map<Integer, Ahead> folded) implements TaskPorts {
        @Override
        public Iterator<byte[]> receive(int edge) {
            return ports.receive(edge);
        }

        @Override
        public void send(int edge, int partition, byte[] page, int rows) {
            ports.send(edge, partition, page, rows);
        }

        @Override
        public boolean isEarly() {
            return ports.isEarly();
        }

        @Override
        public void awaitTurn() {
            ports.awaitTurn();
        }

        @Override
        public boolean isCancelled() {
            return false;
        }
    }

    private static long receivedRows(MemoryExchange exchange, Stage stage, int task) {
        return stage.receives().stream()
                .filter(edge -> !exchange.isBroadcast(edge))
                .flatMap(edge -> exchange.pages(edge, task).stream())
                .mapToLong(MemoryExchange.Page::rows)
                .sum();
    }

    private static void collect(StagePlan.Table table, List<FinishedTask> finished, Path folder) throws IOException {
        List<TaskReport.OutputFile> files = finished.stream()
                .flatMap(task -> task.report().files().stream())
                .filter(file -> file.table().equals(table.name()))
                .toList();
        if (files.isEmpty()) {
            TableFiles.writeEmpty("local", table, folder.resolve("part-0.parquet"));
        }
        for (int i = 0; i < files.size(); i++) {
            Files.move(Path.of(files.get(i).location()), folder.resolve("part-" + i + ".parquet"));
        }
    }

    @Override
    public void close() {
        threads.close();
        kernel.close();
    }
}
