package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Router;
import reckon.input.catalog.Hints;
import reckon.input.stored.ReferredSplits;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Stage;
import reckon.plan.Stage.Sink;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.warehouse.Staging;

/** Runs a task's steps in order. Each is computed once, and its rows go to all of its sinks as they come. */
final class StepRunner {
    private final Task task;
    private final Operators operators;
    private final List<TaskReport.Sent> sent = new ArrayList<>();
    private final List<Computed.Written> files = new ArrayList<>();

    private final List<Staging.File> created = new ArrayList<>();

    private StepRunner(Task task) {
        this.task = task;
        this.operators = new Operators(task);
    }

    static Computed run(Attempt attempt, Seat seat, MemoryBudget budget, BroadcastCache broadcasts) {
        Task task = new Task(attempt, seat, budget, broadcasts);
        StepRunner runner = new StepRunner(task);
        try (task) {
            return runner.runSteps();
        } catch (RuntimeException | Error e) {
            runner.discardFiles(e);
            if (!attempt.ports().isCancelled()) {
                task.takenSlot().ifPresent(Slot::closeDatabases);
            }
            // Whatever a cancelled attempt met, such as blocks that were dropped under it, must not fail the run.
            attempt.checkWanted();
            throw Hints.ofCast(
                    Failures.explain(e, task.failedStep()), attempt.plan().sources());
        }
    }

    private void discardFiles(Throwable failure) {
        for (Staging.File file : created) {
            try {
                file.close();
            } catch (RuntimeException e) {
                failure.addSuppressed(e);
            }
        }
    }

    private Computed runSteps() {
        task.fetchAhead();
        for (Stage.Step step : task.attempt().stage().steps()) {
            if (!task.steps().isInlined(step)) {
                try {
                    run(step);
                } catch (RuntimeException | Error e) {
                    task.blame(step.name());
                    throw e;
                }
            }
        }
        return new Computed(task.report(sent), List.copyOf(files));
    }

    private void run(Stage.Step step) {
        List<Edge> edges = new ArrayList<>();
        List<String> tables = new ArrayList<>();
        List<Column> needed = task.steps().columnsRead(step);
        for (Sink sink : step.sinks()) {
            switch (sink) {
                case Sink.Send send -> edges.add(task.attempt().plan().edges().get(send.edge()));
                case Sink.Write write -> tables.add(write.table());
                case Sink.Discard _ -> {}
            }
        }
        needed = edges.stream().map(Edge::columns).reduce(needed, Layouts::union);
        List<Column> layout = edges.size() < step.sinks().size() ? step.body().columns() : needed;

        BatchStream rows = task.within(step.name(), operators.open(step.body(), layout));
        if (task.steps().isRead(step)) {
            HeldRows held = task.hold();
            task.steps().hold(step, held);
            rows = alsoTo(held::add, task.steps().columnsRead(step), rows, layout);
        }
        for (Edge edge : edges) {
            rows = alsoTo(edge, task.budget().limitBytes() / 4 / edges.size(), rows, layout);
        }
        writeAll(tables, rows);
    }

    private BatchStream alsoTo(Edge edge, long bufferBytes, BatchStream rows, List<Column> layout) {
        Router router = new Router(edge, task.attempt().task(), task.attempt().ports(), bufferBytes);
        BatchStream passed;
        if (SortedBroadcast.suits(edge, task.attempt().plan())) {
            var sorted = new SortedBroadcast(edge, router::add, bufferBytes);
            passed = Streams.atEnd(alsoTo(sorted::add, edge.columns(), rows, layout), sorted::flush);
        } else {
            passed = alsoTo(router::add, edge.columns(), rows, layout);
        }
        return Streams.atEnd(passed, () -> sent.add(withReferences(edge, router.finish())));
    }

    private TaskReport.Sent withReferences(Edge edge, TaskReport.Sent scanned) {
        ReferredSplits referred = task.referred();
        return referred == null ? scanned : referred.send(edge, task.attempt().ports(), scanned);
    }

    private static BatchStream alsoTo(Consumer<Batch> sink, List<Column> taken, BatchStream rows, List<Column> layout) {
        int[] positions = Batches.positions(taken, layout);
        return Streams.map(rows, batch -> {
            sink.accept(Batches.pick(batch, positions));
            return batch;
        });
    }

    /** A writer pulls its rows, so only one can have them as they come. */
    private void writeAll(List<String> tables, BatchStream rows) {
        if (tables.isEmpty()) {
            Streams.drain(rows);
        } else if (tables.size() == 1) {
            write(tables.getFirst(), rows);
        } else {
            try (HeldRows held = task.hold().addAll(rows)) {
                tables.forEach(table -> write(table, held.read()));
            }
        }
    }

    private void write(String name, BatchStream rows) {
        Batch first = rows.next();
        if (first == null) {
            return;
        }
        StagePlan.Table table = task.attempt().plan().tables().stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow();
        Staging staging = Staging.open(task.attempt().run(), task.slot().scratch());
        BatchStream all = Streams.followedBy(Batches.stream(List.of(first)), rows);
        PartitionedRows.forEach(task, table, all, (partition, own) -> {
            var parts = new FileParts(Objects.requireNonNull(own.next()), own, staging.fileBytes());
            while (parts.hasMore()) {
                Staging.File file = staging.create(
                        name, task.attempt().name(), task.attempt().task() + created.size());
                created.add(file);
                files.add(TableFiles.write(task, table, parts, file, partition));
            }
        });
    }
}
