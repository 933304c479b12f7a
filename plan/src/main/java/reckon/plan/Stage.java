package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Work that is split into tasks. Each task runs the steps, in order, on its own rows.
 *
 * @param name what it does, for people
 * @param splits for each task, what the stage's one {@link Rel.Scan} reads; empty without a scan
 * @param taskSeconds the estimated time of one task
 */
public record Stage(int id, String name, int tasks, List<List<Split>> splits, List<Step> steps, double taskSeconds) {
    /** Later steps of the stage may {@link Rel.Read} this one. Each sink takes all of its rows. */
    public record Step(String name, Rel body, List<Sink> sinks) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    public sealed interface Sink {
        /** The edge's columns are some of the step's. */
        record Send(int edge) implements Sink {}

        /** The step has the table's columns, by position. */
        record Write(String table) implements Sink {}

        /** Computes every column, for the errors that it may raise. */
        record Discard() implements Sink {}
    }

    /** The source that its scan reads, if it has one. */
    public OptionalInt source() {
        return steps.stream()
                .flatMap(step -> step.body().operators())
                .flatMapToInt(
                        operator -> operator instanceof Rel.Scan scan ? IntStream.of(scan.source()) : IntStream.empty())
                .findFirst();
    }

    /** Whether it sends nothing but a sample. No result rests on what it reads, which may be only some pieces of a source. */
    public boolean onlySamples() {
        return steps.stream().allMatch(step -> step.sinks().isEmpty() || step.body() instanceof Rel.Sample);
    }

    /** The edges that its tasks read, in ascending order. */
    public List<Integer> receives() {
        return steps.stream()
                .flatMap(step -> step.body().operators())
                .<Integer>mapMulti((operator, edges) -> {
                    if (operator instanceof Rel.Receive receive) {
                        edges.accept(receive.edge());
                    }
                })
                .distinct()
                .sorted()
                .toList();
    }
}
