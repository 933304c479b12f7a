package reckon.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.columns.BatchStream;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Stage;

/** Who reads each step of a stage, and the rows of those steps that are held for their readers. */
final class Steps {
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
    private final Map<String, Held> held = new HashMap<>();

    Steps(Stage stage) {
        for (Stage.Step step : stage.steps()) {
            byName.put(step.name(), step);
            readers.put(step.name(), new ArrayList<>());
            step.body().operators().forEach(operator -> {
                if (operator instanceof Rel.Read read) {
                    readersOf(read.step()).add(read);
                }
            });
        }
    }

    Stage.Step named(String name) {
        return Objects.requireNonNull(byName.get(name), name);
    }

    private List<Rel.Read> readersOf(String name) {
        return Objects.requireNonNull(readers.get(name), name);
    }

    boolean isRead(Stage.Step step) {
        return !readersOf(step.name()).isEmpty();
    }

    /** Whether it is computed where it is read, and not held. Received rows are already held, by the exchange. */
    boolean isInlined(Stage.Step step) {
        return step.sinks().isEmpty() && (readersOf(step.name()).size() == 1 || step.body() instanceof Rel.Receive);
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
        return Streams.atEnd(Streams.pick(step.rows.read(), step.columns, wanted), () -> {
            if (--step.readersLeft == 0) {
                step.rows.close();
            }
        });
    }
}
