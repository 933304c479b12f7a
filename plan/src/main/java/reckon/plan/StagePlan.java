package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * What the cluster runs. Stages and edges are indexed by their ids, and a stage receives only from earlier stages.
 *
 * @param rounds those between admission and publication
 * @param tables every output, even one that no task writes a row to
 */
public record StagePlan(
        List<Source> sources, List<Stage> stages, List<Edge> edges, List<Round> rounds, List<Table> tables) {
    /** One log entry, proposed when all of its items' stages are complete. Each item has its own verdict. */
    public record Round(int id, List<Agreement> items) {}

    /**
     * The output of one stage. Nothing reads that stage's edges before the item is accepted.
     *
     * @param choice whether attempts can differ, so that only the agreed attempts may ever be read
     */
    public record Agreement(String name, int stage, boolean choice) {}

    /** @param partitionedBy as in {@link Pipeline.Step} */
    public record Table(
            String name,
            List<Column> columns,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> partitionedBy) {
        public Table {
            partitionedBy = Objects.requireNonNullElse(partitionedBy, List.of());
        }

        public Table(String name, List<Column> columns) {
            this(name, columns, List.of());
        }

        public static Table of(Pipeline.Step output) {
            return new Table(output.name(), output.body().columns(), output.partitionedBy());
        }

        public List<Column> partitionColumns() {
            return partitionedBy.stream()
                    .flatMap(wanted ->
                            columns.stream().filter(column -> column.name().equals(wanted)))
                    .toList();
        }
    }

    /** Whether attempts of the stage can differ, so that a round fixes which of them count. */
    public boolean makesChoice(int stage) {
        return rounds.stream()
                .flatMap(round -> round.items().stream())
                .anyMatch(item -> item.choice() && item.stage() == stage);
    }

    /** The edges on which a stage is likely to get references to regrouped rows, which its tasks then fetch. */
    public List<Integer> referringEdgesOf(Stage stage) {
        return Lists.filter(stage.receives(), id -> {
            Edge edge = edges.get(id);
            return edge.routing() instanceof Edge.Routing.Hash
                    && edge.partitions() > 1
                    && stages.get(edge.producer()).source().stream()
                            .mapToObj(source -> sources.get(source).hints())
                            .anyMatch(hints -> hints != null && hints.isMostlyRegrouped());
        });
    }

    public boolean drawsNumbers() {
        return stages.stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .anyMatch(Rel.Numbering.class::isInstance);
    }
}
