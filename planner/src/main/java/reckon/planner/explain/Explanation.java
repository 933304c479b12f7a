package reckon.planner.explain;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Fold;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.UniqueIndex;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.rewrite.Rewritten;
import reckon.planner.stage.EdgePrices;
import reckon.planner.stage.OperatorClass;
import reckon.planner.stage.Planned;

/**
 * A plan as {@code explain} shows it. Written as JSON, it is the output of {@code explain --json}. Rows, bytes and
 * seconds are estimates.
 *
 * @param rounds after admission, publication included
 * @param fetchedBytes of the input and of stored rows; null in a plan that an earlier release has stored
 * @param costs what the prices of the edges rest on
 * @param agreements the names of the items of each round before publication
 * @param naive the plan that agrees at every step where it is written, if it was planned too
 */
public record Explanation(
        int rounds,
        int waits,
        int tasks,
        double seconds,
        @JsonProperty("shuffled_bytes") long shuffledBytes,
        @JsonProperty("peak_scratch_bytes") long peakScratchBytes,
        @JsonProperty("fetched_bytes") @Nullable Long fetchedBytes,
        List<StageLine> stages,
        List<EdgeLine> edges,
        List<CostLine> costs,
        List<List<String>> agreements,
        List<OperatorLine> operators,
        List<Rewritten.Note> rewrites,
        List<IndexLine> indexes,
        List<PreparedLine> prepared,
        @Nullable Explanation naive) {
    /**
     * @param strongestClass that of the operator which needs the most from other workers
     * @param folds what takes the stage's blocks as they arrive: dedup, aggregate, sort or join table
     */
    public record StageLine(
            int id,
            String name,
            @JsonProperty("class") String strongestClass,
            int tasks,
            @JsonProperty("task_seconds") double taskSeconds,
            List<String> writes,
            List<String> folds) {}

    /**
     * @param from the id of a stage, as are those of {@code to}
     * @param routing hash, gather, direct, forward or broadcast
     * @param mode stream, keep or durable
     * @param prices the seconds that each mode is expected to add to the run
     */
    public record EdgeLine(
            int id,
            int from,
            List<Integer> to,
            String routing,
            List<String> keys,
            int partitions,
            long rows,
            long bytes,
            String mode,
            String reason,
            Prices prices) {}

    public record Prices(double stream, double keep, double durable) {}

    /**
     * @param operatorClass free, sealed or agreed
     * @param mostRows the most that would be no surprise
     * @param edges those that together carry all of its rows, if any do
     */
    public record OperatorLine(
            String step,
            String operator,
            @JsonProperty("class") String operatorClass,
            long rows,
            @JsonProperty("most_rows") long mostRows,
            int tasks,
            String how,
            List<Integer> edges) {}

    /** @param constantKeys null if workers compute them */
    public record IndexLine(
            String name,
            String columns,
            @JsonProperty("constant_keys") @Nullable List<List<String>> constantKeys) {}

    /** Plans the pipeline twice, to show the naive plan beside the chosen one. */
    public static Explanation of(Pipeline pipeline, Statistics statistics, PlanOptions options) {
        Planned chosen = Planner.plan(pipeline, statistics, options);
        return of(chosen, options.naive() ? null : of(Planner.plan(pipeline, statistics, options.asNaive())));
    }

    public static Explanation of(Planned planned) {
        return of(planned, null);
    }

    private static Explanation of(Planned planned, @Nullable Explanation naive) {
        StagePlan plan = planned.plan();
        List<List<Integer>> receives =
                plan.stages().stream().map(Stage::receives).toList();
        return new Explanation(
                planned.rounds(),
                planned.waits(),
                plan.stages().stream().mapToInt(Stage::tasks).sum(),
                planned.seconds(),
                planned.shuffledBytes(),
                planned.scratchBytes(),
                FetchedBytes.of(plan),
                plan.stages().stream().map(Explanation::line).toList(),
                plan.edges().stream()
                        .map(edge -> line(edge, receives, planned.prices().get(edge.id())))
                        .toList(),
                CostLine.of(planned.conditions()),
                plan.rounds().stream()
                        .map(round -> round.items().stream()
                                .map(StagePlan.Agreement::name)
                                .toList())
                        .toList(),
                planned.operators().stream().map(Explanation::line).toList(),
                planned.notes(),
                Lists.map(planned.indexes(), Explanation::line),
                Lists.map(plan.sources(), PreparedLine::of),
                naive);
    }

    public String text() {
        return new ExplanationText(this).write();
    }

    private static StageLine line(Stage stage) {
        List<String> writes = stage.steps().stream()
                .flatMap(step -> step.sinks().stream())
                .flatMap(sink -> sink instanceof Stage.Sink.Write(String table) ? Stream.of(table) : Stream.of())
                .toList();
        OperatorClass strongest = stage.steps().stream()
                .flatMap(step -> step.body().operators())
                .map(OperatorClass::of)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return new StageLine(
                stage.id(),
                stage.name(),
                strongest.label(),
                stage.tasks(),
                stage.taskSeconds(),
                writes,
                Lists.map(Fold.of(stage), Explanation::label));
    }

    private static String label(Fold fold) {
        if (fold.operator() instanceof Rel.Join) {
            return "join table";
        }
        return fold.operator() instanceof Rel.Window
                ? "sort"
                : fold.operator() instanceof Rel.Dedup ? "dedup" : "aggregate";
    }

    private static EdgeLine line(Edge edge, List<List<Integer>> receives, EdgePrices.Price price) {
        String routing = switch (edge.routing()) {
            case Edge.Routing.Hash _ -> edge.partitions() == 1 ? "gather" : "hash";
            case Edge.Routing.Direct _ -> "direct";
            case Edge.Routing.Forward _ -> "forward";
            case Edge.Routing.Broadcast _ -> "broadcast";
        };
        return new EdgeLine(
                edge.id(),
                edge.producer(),
                IntStream.range(0, receives.size())
                        .filter(stage -> receives.get(stage).contains(edge.id()))
                        .boxed()
                        .toList(),
                routing,
                edge.routing().columns().stream().map(Column::name).toList(),
                edge.partitions(),
                edge.rows(),
                edge.bytes(),
                edge.mode().name().toLowerCase(Locale.ROOT),
                price.reason(),
                new Prices(price.streamSeconds(), price.keepSeconds(), price.durableSeconds()));
    }

    private static IndexLine line(UniqueIndex index) {
        return new IndexLine(index.name(), KeyColumn.describe(index.columns()), index.constantKeys());
    }

    private static OperatorLine line(Planned.Operator operator) {
        return new OperatorLine(
                operator.step(),
                operator.text(),
                operator.operatorClass().label(),
                operator.rows(),
                operator.mostRows(),
                operator.tasks(),
                operator.how(),
                operator.edges());
    }
}
