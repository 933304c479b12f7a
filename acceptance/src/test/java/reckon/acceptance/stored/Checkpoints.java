package reckon.acceptance.stored;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.checkpoint.StageNames;
import reckon.plan.Json;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.NamedStage;
import reckon.task.LocalExecution;
import reckon.work.Bundle;
import reckon.work.Name;
import reckon.work.Shelf;

/** Stores every task of a stage that has a name, and restores it wherever that name comes again. A scheduler would take only some. */
final class Checkpoints implements LocalExecution.Shortcut {
    /** @param output as in {@link NamedStage#outputs} */
    record Sent(int output, int partition, byte[] page, int rows) {}

    record Stored(TaskReport report, List<Sent> pages) {}

    private final Shelf shelf;
    private final Path scratch;
    private final List<NamedStage> stages;
    private final Consumer<TaskReport> onRestored;

    Checkpoints(Shelf shelf, StagePlan plan, String root, Path scratch, Consumer<TaskReport> onRestored) {
        this.shelf = shelf;
        this.scratch = scratch;
        this.onRestored = onRestored;
        stages = StageNames.of(shelf, plan, root, "run", false);
    }

    @Override
    public TaskReport run(Stage stage, int task, TaskPorts ports, Function<TaskPorts, TaskReport> compute) {
        NamedStage named = stages.stream()
                .filter(any -> any.id() == stage.id())
                .findFirst()
                .orElse(null);
        if (named == null) {
            return compute.apply(ports);
        }
        Name group = new Name(named.name());
        Name name = new Name("%064x".formatted(task));
        Optional<Stored> found = Optional.ofNullable(shelf.index(group).get(name))
                .flatMap(entry -> shelf.read(group, List.of(entry)).next())
                .map(bytes -> Json.BINARY.readValue(bytes, Stored.class));
        Stored stored = found.orElseGet(() -> {
            Recorder recorder = new Recorder(ports, named, new ArrayList<>());
            Stored made = new Stored(compute.apply(recorder), recorder.pages());
            try (Bundle bundle = shelf.create(group, scratch)) {
                bundle.add(name, Json.BINARY.writeValueAsBytes(made));
                var _ = bundle.finish();
            }
            return made;
        });
        found.ifPresent(earlier -> onRestored.accept(earlier.report()));
        stored.pages()
                .forEach(sent -> ports.send(named.outputs().get(sent.output), sent.partition, sent.page, sent.rows));
        return stored.report();
    }

    private record Recorder(TaskPorts ports, NamedStage stage, List<Sent> pages) implements TaskPorts {
        @Override
        public Iterator<byte[]> receive(int edge) {
            return ports.receive(edge);
        }

        @Override
        public void send(int edge, int partition, byte[] page, int rows) {
            pages.add(new Sent(stage.outputs().indexOf(edge), partition, page, rows));
        }

        @Override
        public boolean isCancelled() {
            return false;
        }
    }
}
