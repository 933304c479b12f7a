package reckon.plan.revise;

import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * Tests whether two stages are equal but for the ids of their columns and edges. It compares every component of every
 * record, so a field that an operator gains later cannot be overlooked. One instance serves one pair.
 */
final class Likeness {
    private static final ClassValue<List<RecordComponent>> COMPONENTS = new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
            return List.of(type.getRecordComponents());
        }
    };

    private final StagePlan earlier;
    private final StagePlan next;
    private final List<Integer> inputs;
    private final Map<Integer, Integer> outputs = new TreeMap<>();
    private final Map<Integer, Integer> columns = new HashMap<>();
    private final Map<Integer, Integer> columnsBack = new HashMap<>();

    /** @param inputs for each earlier edge, the one of the next plan that is known to have the same blocks */
    Likeness(StagePlan earlier, StagePlan next, List<Integer> inputs) {
        this.earlier = earlier;
        this.next = next;
        this.inputs = inputs;
    }

    boolean holds(Stage stage, Stage other) {
        return stage.tasks() == other.tasks()
                && same(stage.steps(), other.steps())
                && stage.splits().equals(other.splits());
    }

    /** For each edge that the first stage makes, that of the second. */
    Map<Integer, Integer> outputs() {
        return outputs;
    }

    private boolean same(@Nullable Object first, @Nullable Object second) {
        if (first instanceof List<?> some && second instanceof List<?> others) {
            return some.size() == others.size()
                    && IntStream.range(0, some.size()).allMatch(i -> same(some.get(i), others.get(i)));
        }
        if (!(first instanceof Record) || second == null || first.getClass() != second.getClass()) {
            return Objects.equals(first, second);
        }
        if (first instanceof Column column && second instanceof Column other) {
            return column.name().equals(other.name())
                    && column.type().equals(other.type())
                    && columns.computeIfAbsent(column.id(), _ -> other.id()) == other.id()
                    && columnsBack.computeIfAbsent(other.id(), _ -> column.id()) == column.id();
        }
        if (first instanceof Rel.Receive receive && second instanceof Rel.Receive other) {
            return inputs.get(receive.edge()) == other.edge() && same(receive.columns(), other.columns());
        }
        if (first instanceof Stage.Sink.Send send && second instanceof Stage.Sink.Send other) {
            outputs.put(send.edge(), other.edge());
            return same(earlier.edges().get(send.edge()), next.edges().get(other.edge()));
        }
        if (first instanceof Edge edge && second instanceof Edge other) {
            return edge.partitions() == other.partitions()
                    && edge.mode() == other.mode()
                    && same(edge.columns(), other.columns())
                    && same(edge.routing(), other.routing());
        }
        return COMPONENTS.get(first.getClass()).stream().allMatch(part -> same(read(part, first), read(part, second)));
    }

    private static @Nullable Object read(RecordComponent part, Object record) {
        try {
            return part.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
