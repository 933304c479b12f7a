package reckon.acceptance.fuzz;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import reckon.acceptance.planner.Revised;
import reckon.input.catalog.Catalog;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.plan.revise.Made;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.revise.Revisable;
import reckon.planner.revise.Reviser;
import reckon.planner.revise.Surprises;
import reckon.planner.stage.Planned;
import reckon.sample.SampledStatistics;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.task.LocalExecution;
import reckon.task.LocalExecution.FinishedTask;
import reckon.task.MemorySplit;

/** The real binder, planner and kernel on one thread. They stay warm from one pipeline to the next. */
final class Engine implements AutoCloseable {
    static final Map<String, String> VARIABLES = Map.of("day", "2027-01-04");
    static final String TIME_ZONE = "America/Los_Angeles";

    enum Mode {
        PLAIN,
        /** Each pipeline is planned again with the counts of its first run, and judged by its second. */
        REVISED,
        /** Each finds some of its rows stored, and the files change between them. */
        SHELVED
    }

    final Mode mode;
    private final Shelving shelving = new Shelving();
    private final Path scratch;
    private final LocalExecution roomy;
    private final LocalExecution starved;
    private final SortedMap<String, Integer> seen = new TreeMap<>();
    private @Nullable Planned last;

    Engine(Path scratch, Mode mode) {
        this.mode = mode;
        this.scratch = scratch;
        roomy = new LocalExecution(scratch.resolve("roomy"), 1, MemorySplit.of(1L << 30, 1), _ -> shelving.shelf);
        starved = new LocalExecution(
                scratch.resolve("starved"), 1, new MemorySplit(0, 0, 1, 1, 256 << 20), _ -> shelving.shelf);
    }

    void run(String sql, Setting setting, Catalog catalog, Path input, Path out) {
        Pipeline bound = Binder.bind(
                "random.sql",
                sql,
                new BindSettings(VARIABLES, Instant.EPOCH, TIME_ZONE),
                spec -> inflated(catalog.pin(spec), setting.inflation()));
        Pipeline pipeline =
                mode == Mode.SHELVED ? shelving.prepared(bound, input, scratch, new Dice(sql.hashCode())) : bound;
        Revisable.Plan plan = switch (setting.knowledge()) {
            case NOTHING -> Revisable.plan(pipeline, Statistics.NONE, setting.options());
            case LIES -> Revisable.plan(pipeline, new Lies(setting.options().rowsPerTask()), setting.options());
            case SAMPLES -> {
                try (SampledStatistics samples = SampledStatistics.open(
                        pipeline.sources(), source -> catalog.sample(catalog.pin(source.spec())))) {
                    yield Revisable.plan(pipeline, samples, setting.options());
                }
            }
        };
        last = plan.planned();
        count(plan.planned());
        LocalExecution execution = setting.starved() ? starved : roomy;
        List<FinishedTask> tasks = execution.run(plan.planned().plan(), input, out, TIME_ZONE, new TreeMap<>());
        if (tasks.stream()
                .flatMap(task -> task.report().scans().stream())
                .anyMatch(scan -> !scan.reusedFiles().isEmpty())) {
            seen.merge("reused", 1, Integer::sum);
        }
        if (mode == Mode.REVISED && plan.revisable().mayChange()) {
            revise(plan, tasks).ifPresent(next -> {
                last = next;
                FileUtils.deleteQuietly(out.toFile());
                List<FinishedTask> again = execution.run(next.plan(), input, out, TIME_ZONE, new TreeMap<>());
                seen.merge("revised", 1, Integer::sum);
                seen.merge(
                        "inherited",
                        (int) Revised.checkInheritance(plan.planned().plan(), tasks, next.plan(), again),
                        Integer::sum);
            });
        }
    }

    /** As if its last stage had run out of memory, so that any other plan will do. */
    private static Optional<Planned> revise(Revisable.Plan first, List<FinishedTask> tasks) {
        StagePlan plan = first.planned().plan();
        PlanOptions.Cluster cluster = first.revisable().cluster();
        Made made = Revised.made(plan, tasks, plan.stages().getLast().id());
        return new Reviser(plan, first.revisable())
                .revise(made, cluster, new Surprises(plan, cluster).in(made, cluster.slots()))
                .better()
                .map(Revisable.Plan::planned);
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
                source.pinning());
    }

    @Override
    public void close() {
        roomy.close();
        starved.close();
    }
}
