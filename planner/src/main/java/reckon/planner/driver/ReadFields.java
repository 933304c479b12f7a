package reckon.planner.driver;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.view.DropUnreadViews;

/** The fields that can affect a pipeline's results. No estimate needs a sample of the others. */
public final class ReadFields {
    private record Field(int source, String name) {}

    private ReadFields() {}

    /** The sources whose rows an output or a check depends on. The rejected rows of a file are not its rows. */
    public static List<Source> usedSources(Pipeline pipeline) {
        return DropUnreadViews.keptSteps(pipeline).stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Scan scan ? Stream.of(scan.source()) : Stream.empty())
                .distinct()
                .map(pipeline.sources()::get)
                .filter(source -> !(source.spec() instanceof SourceSpec.Rejects))
                .toList();
    }

    /** The pipeline's sources, each with only those fields. */
    public static List<Source> of(Pipeline pipeline) {
        Set<Field> read = new HashSet<>();
        var _ = Liveness.walk(DropUnreadViews.keptSteps(pipeline), (rel, live) -> {
            if (rel instanceof Rel.Scan scan) {
                live.stream().map(Column::name).forEach(name -> read.add(new Field(scan.source(), name)));
            }
            return rel;
        });
        return IntStream.range(0, pipeline.sources().size())
                .mapToObj(index -> {
                    Source source = pipeline.sources().get(index);
                    List<Source.Field> fields = source.fields().stream()
                            .filter(field -> read.contains(new Field(index, field.name())))
                            .toList();
                    return new Source(source.spec(), fields, source.files(), source.pinning());
                })
                .toList();
    }
}
