package reckon.acceptance.fuzz;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.catalog.Catalog;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.planner.Planned;
import reckon.planner.Planner;
import reckon.planner.Statistics;
import reckon.sample.SampledStatistics;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;

/** The real binder, planner and kernel on one thread. They stay warm from one pipeline to the next. */
final class Engine implements AutoCloseable {
    static final Map<String, String> VARIABLES = Map.of("day", "2027-01-04");
    static final String TIME_ZONE = "America/Los_Angeles";

    private final LocalExecution roomy;
    private final LocalExecution starved;
    private final SortedMap<String, Integer> seen = new TreeMap<>();
    private @Nullable Planned last;

    Engine(Path scratch) {
        roomy = new LocalExecution(scratch.resolve("roomy"), 1);
        starved = new LocalExecution(scratch.resolve("starved"), 1, new MemorySplit(0, 0, 1, 1, 256 << 20));
    }

    void run(String sql, Setting setting, Catalog catalog, Path input, Path out) {
        Pipeline pipeline = Binder.bind(
                "random.sql",
                sql,
                new BindSettings(VARIABLES, Instant.EPOCH, TIME_ZONE),
                spec -> inflated(catalog.pin(spec), setting.inflation()));
        Planned planned = switch (setting.knowledge()) {
            case NOTHING -> Planner.plan(pipeline, Statistics.NONE, setting.options());
            case LIES -> Planner.plan(pipeline, new Lies(setting.options().rowsPerTask()), setting.options());
            case SAMPLES -> {
                try (SampledStatistics samples = SampledStatistics.open(
                        pipeline.sources(), source -> catalog.sample(catalog.pin(source.spec())))) {
                    yield Planner.plan(pipeline, samples, setting.options());
                }
            }
        };
        last = planned;
        count(planned);
        (setting.starved() ? starved : roomy).run(planned.plan(), input, out, TIME_ZONE, new TreeMap<>());
    }

    /** The steps of the last plan, one to a line, with columns as {@code name#id}. */
    String lastPlan() {
        return last == null
                ? ""
                : last.plan().stages().stream()
                        .flatMap(stage -> stage.steps().stream().map(step -> stage.tasks() + " tasks: " + step))
                        .collect(Collectors.joining("\n"));
    }

    /** In how many plans each operator and each rule has appeared. */
    SortedMap<String, Integer> seen() {
        return seen;
    }

    private void count(Planned planned) {
        Stream.concat(
                        planned.plan().stages().stream()
                                .flatMap(stage -> stage.steps().stream())
                                .flatMap(step -> step.body().operators())
                                .map(operator -> operator.getClass().getSimpleName()),
                        planned.notes().stream().filter(note -> note.applied()).map(note -> note.rule()))
                .distinct()
                .forEach(name -> seen.merge(name, 1, Integer::sum));
    }

    private static Source inflated(Source source, long times) {
        return new Source(
                source.spec(),
                source.fields(),
                source.files().stream()
                        .map(file -> new Source.PinnedFile(
                                file.path(),
                                file.bytes(),
                                file.fingerprint(),
                                file.rows() * times,
                                file.pieces(),
                                file.holders()))
                        .toList(),
                source.dialect());
    }

    @Override
    public void close() {
        roomy.close();
        starved.close();
    }
}
