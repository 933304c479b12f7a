package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Checkpoint;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.schedule.RunRequest;
import reckon.schedule.StoredWork;
import reckon.simulator.SimulatedPage.Content;

/** The stored work of all runs. Damage is a miss, as the real shelf's checksums make it. */
final class SimulatedShelf {
    record Part(int output, int partition, Content content) {}

    record Entry(StoredWork.Task task, List<Part> parts) {}

    /** What else a checkpoint's bytes wait for, beyond the speed of their own connection. */
    interface Path {
        void carry(SimulatedWorker worker, long bytes, Runnable then);
    }

    /* For scenarios to set. */
    Path up = (_, _, then) -> then.run();
    Path down = up;
    DoubleSupplier latencySeconds = () -> 0.03;
    double bytesASecond = 80e6;
    BooleanSupplier fails = () -> false;

    /** Plants a fault: what has read a choice is stored like any other stage. */
    boolean namesReadersOfChoices;

    long storedBytes;
    int restoredTasks;

    private final Simulation simulation;

    /** By the stage's name, and then by place and task. */
    private final Map<String, Map<String, Entry>> groups = new LinkedHashMap<>();

    private final Map<String, Order.Tally> tallies = new HashMap<>();
    private int bundles;

    SimulatedShelf(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Deletes each entry for which the dice say so. */
    void delete(BooleanSupplier dice) {
        groups.values().forEach(group -> group.values().removeIf(_ -> dice.getAsBoolean()));
    }

    /** Null if it fails, or a page cannot be read. */
    @Nullable
    String put(Checkpoint checkpoint) {
        boolean isSound = checkpoint.tasks().stream()
                .flatMap(task -> task.parts().stream())
                .allMatch(part -> ((SimulatedPage) part.page()).read());
        if (!isSound || fails.getAsBoolean()) {
            return null;
        }
        String place = "b" + bundles++;
        for (Checkpoint.Task task : checkpoint.tasks()) {
            List<Part> parts = Lists.map(
                    task.parts(),
                    part -> new Part(part.output(), part.partition(), ((SimulatedPage) part.page()).content()));
            storedBytes += bytesOf(parts);
            group(checkpoint.stage())
                    .put(
                            place + "/" + task.result().task(),
                            new Entry(new StoredWork.Task(task.result(), checkpoint.run(), place), parts));
        }
        return place;
    }

    static long bytesOf(List<Part> parts) {
        return parts.stream().mapToLong(part -> part.content().bytes()).sum();
    }

    Optional<Entry> get(Order.Restore restore, int task) {
        return Optional.ofNullable(group(restore.stage()).get(restore.place() + "/" + task));
    }

    private Map<String, Entry> group(NamedStage stage) {
        return groups.computeIfAbsent(stage.name(), _ -> new LinkedHashMap<>());
    }

    /** Here every task has a file that shows its value to {@link Promises}. A real task that is stored has none. */
    Result witnessedIn(String run, Result stored) {
        String runId = RunRequest.runIdOf(run);
        long lastNumber = simulation.submissionOf(runId).lastNumber(run);
        List<OutputFile> files = Lists.map(
                stored.report().files(),
                file -> new OutputFile(file.table(), file.location(), file.rows(), lastNumber));
        simulation.store.stage(runId, files);
        return stored.with(stored.report().withFiles(files));
    }

    /** As one leader sees it for one execution. */
    StoredWork of(String run, SimulatedLeadership leadership) {
        return new StoredWork() {
            @Override
            public void find(Consumer<Found> then) {
                simulation.events.after(latencySeconds.getAsDouble(), () -> {
                    Found found = found(run);
                    simulation.events.after(
                            latencySeconds.getAsDouble(), () -> leadership.later(() -> then.accept(found)));
                });
            }

            @Override
            public void keep(NamedStage stage, List<Result> results) {
                write(() -> results.forEach(result ->
                        group(stage).put("/" + result.task(), new Entry(new Task(result, run, null), List.of()))));
            }

            // Scenarios bring their own plans.
            @Override
            public void note(SortedMap<String, Long> sparedMillis) {}

            @Override
            public void keep(Order.Tally tally) {
                write(() -> tallies.merge(
                        RunRequest.runIdOf(run), tally, (old, next) -> old.number() > next.number() ? old : next));
            }
        };
    }

    private void write(Runnable change) {
        if (!fails.getAsBoolean()) {
            simulation.events.after(latencySeconds.getAsDouble(), change);
        }
    }

    private StoredWork.Found found(String run) {
        String runId = RunRequest.runIdOf(run);
        List<StoredWork.Stage> stages = new ArrayList<>();
        boolean isWhole = true;
        for (NamedStage stage : simulation.submissionOf(runId).tasksOf(run).names(runId, namesReadersOfChoices)) {
            Map<Integer, StoredWork.Task> tasks = new TreeMap<>();
            boolean hasFailed = fails.getAsBoolean();
            isWhole &= !hasFailed;
            for (Entry entry : hasFailed ? List.<Entry>of() : group(stage).values()) {
                StoredWork.Task task = entry.task();
                tasks.merge(task.result().task(), task, (old, next) -> next.place() == null ? old : next);
            }
            stages.add(new StoredWork.Stage(
                    stage,
                    tasks.values().stream()
                            .map(task -> new StoredWork.Task(witnessedIn(run, task.result()), task.run(), task.place()))
                            .toList()));
        }
        return new StoredWork.Found(stages, tallies.get(runId), isWhole);
    }
}
