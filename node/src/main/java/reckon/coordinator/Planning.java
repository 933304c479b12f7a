package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.input.Catalog;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.planner.PlanOptions;
import reckon.planner.Planned;
import reckon.planner.Planner;
import reckon.planner.Statistics;
import reckon.planner.explain.Explanation;
import reckon.planner.rewrite.ReadFields;
import reckon.sample.SampledStatistics;
import reckon.sql.BindSettings;
import reckon.sql.Binder;
import tools.jackson.databind.node.ObjectNode;

/** A request with its SQL bound and its input pinned, ready to be planned. */
public record Planning(Pipeline pipeline, Statistics statistics, PlanOptions options) {
    /** Samples are read while the work runs, and the catalog is closed after it. */
    public static <T> T with(
            PipelineRequest request,
            Instant now,
            Catalog catalog,
            PlanOptions.Cluster cluster,
            Function<Planning, T> work) {
        return with(request, now, catalog, cluster, new Laps(), work);
    }

    static <T> T with(
            PipelineRequest request,
            Instant now,
            Catalog catalog,
            PlanOptions.Cluster cluster,
            Laps laps,
            Function<Planning, T> work) {
        try (catalog) {
            PlanOptions options = RequestedOptions.of(request, cluster);
            Pipeline pipeline = laps.time(
                    "binding",
                    () -> Binder.bind(
                            request.file(),
                            request.sql(),
                            new BindSettings(request.variables(), now, request.timeZone()),
                            specs -> laps.time("surveys", () -> catalog.foresee(specs)),
                            spec -> laps.time("pinning", () -> catalog.pin(spec))));
            laps.note(catalog.account());
            int files = inputFiles(pipeline.sources());
            if (request.expectFiles() != null && request.expectFiles() != files) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "expected " + request.expectFiles() + " input files, but found " + files + " under "
                                + request.input());
            }
            try (SampledStatistics statistics =
                    laps.time("samples", () -> SampledStatistics.open(ReadFields.of(pipeline), catalog::sample))) {
                return laps.time("planning", () -> work.apply(new Planning(pipeline, statistics, options)));
            }
        }
    }

    /** The files of the run's input, each counted once. */
    static int inputFiles(List<Source> sources) {
        return (int) inputOf(sources).map(Source.PinnedFile::path).distinct().count();
    }

    /** Tables of earlier runs are no part of the input. */
    static Stream<Source.PinnedFile> inputOf(List<Source> sources) {
        return sources.stream().filter(source -> !source.spec().published()).flatMap(source -> source.files().stream());
    }

    /** The paths that lead to tables of earlier runs, without {@code published/} in front. */
    static List<String> publishedPaths(List<Source> sources) {
        return sources.stream()
                .filter(source -> source.spec().published())
                .flatMap(source -> source.spec().globs().stream())
                .distinct()
                .sorted()
                .toList();
    }

    public Planned plan() {
        return Planner.plan(pipeline, statistics, options);
    }

    /** The explanation's fields, and as {@code text} the same for people. */
    public ObjectNode explain() {
        Explanation explanation = Explanation.of(pipeline, statistics, options);
        ObjectNode json = ApiJson.MAPPER.valueToTree(explanation);
        return json.put("text", explanation.text());
    }
}
