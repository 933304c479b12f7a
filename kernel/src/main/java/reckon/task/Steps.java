package reckon.task;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Stage;

/** Who reads each step of a stage, and the rows of those steps that are held for their readers. */
final class Steps {
    /** Past these a step is held, so that a long chain of steps neither overflows the stack nor doubles its work. */
    private static final int DEEPEST_INLINED = 100;

    private static final int MOST_RUNS = 64;

    private static final class Held {
        final HeldRows rows;
        final List<Column> columns;
        int readersLeft;

        Held(HeldRows rows, List<Column> columns, int readers) {
            this.rows = rows;
            this.columns = columns;
            this.readersLeft = readers;
        }
    }

    private final Map<String, Stage.Step> byName = new HashMap<>();
    private final Map<String, List<Rel.Read>> readers = new HashMap<>();
    private final Set<String> inlined = new HashSet<>();
    private final Map<String, Held> held = new HashMap<>();

    Steps(Stage stage) {
        stage.steps().forEach(step -> byName.put(step.name(), step));
        Map<String, Integer> operatorsAbove = new HashMap<>();
        for (Stage.Step step : stage.steps().reversed()) {
            int reads = readersOf(step.name()).size();
            int nested =
                    operatorsAbove.getOrDefault(step.name(), 0) + step.body().depth();

            if (step.sinks().isEmpty()
                    && (reads == 1 || (reads <= MOST_RUNS && isCheap(step.body())))
                    && nested <= DEEPEST_INLINED) {
                inlined.add(step.name());
            }
            int runs = isInlined(step) ? reads : 1;
            int depth = isInlined(step) ? nested : step.body().depth();
            step.body().operators().forEach(operator -> {
                if (operator instanceof Rel.Read read) {
                    readersOf(read.step()).addAll(Collections.nCopies(runs, read));
                    operatorsAbove.merge(read.step(), depth, Math::max);
                }
            });
        }
    }

    /** Received rows are already held, by the exchange. To test held rows again costs less than to hold a copy. */
    private static boolean isCheap(Rel body) {
        return body instanceof Rel.Receive || selectsFromStep(body);
    }

    private static boolean selectsFromStep(Rel rel) {
        return rel instanceof Rel.Read
                || (rel instanceof Rel.Project project
                        && Projections.onlyRenames(project)
                        && selectsFromStep(project.input()))
                || (rel instanceof Rel.Filter filter
                        && Filters.of(filter.predicate()).rest().isEmpty()
                        && selectsFromStep(filter.input()));
    }

    Stage.Step named(String name) {
        return Objects.requireNonNull(byName.get(name), name);
    }

    /** A reader is listed once for each time that it runs. */
    private List<Rel.Read> readersOf(String name) {
        return readers.computeIfAbsent(name, _ -> new ArrayList<>());
    }

    boolean isRead(Stage.Step step) {
        return !readersOf(step.name()).isEmpty();
    }

    /** Whether it is computed where it is read, and not held. */
    boolean isInlined(Stage.Step step) {
        return inlined.contains(step.name());
    }

    List<Column> columnsRead(Stage.Step step) {
        return readersOf(step.name()).stream().map(Rel.Read::origins).reduce(List.of(), Layouts::union);
    }

    /** The rows must have {@link #columnsRead}. They are dropped when the last reader is done. */
    void hold(Stage.Step step, HeldRows rows) {
        held.put(
                step.name(),
                new Held(rows, columnsRead(step), readersOf(step.name()).size()));
    }

    BatchStream read(String name, List<Column> wanted) {
        Held step = Objects.requireNonNull(held.get(name), name);
        BatchStream rows = step.rows.read(step.readersLeft == 1, Batches.positions(wanted, step.columns));
        return Streams.atEnd(rows, () -> {
            if (--step.readersLeft == 0) {
                step.rows.close();
            }
        });
    }
}
