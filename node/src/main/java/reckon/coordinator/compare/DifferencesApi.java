package reckon.coordinator.compare;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.Caller;
import reckon.api.Differences;
import reckon.api.Differences.ChangedSeries;
import reckon.api.PipelineRequest;
import reckon.api.Request;
import reckon.api.Route;
import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.Submission;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.ComparedRuns;
import reckon.coordinator.query.Audience;
import reckon.coordinator.records.RunRecords;
import reckon.input.Database;
import reckon.input.Scratch;
import reckon.input.published.PublishedColumns;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.net.Sha256;
import reckon.plan.Comparisons;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;
import reckon.plan.Trials;
import reckon.plan.night.Drawing;
import reckon.plan.night.RunAccount;
import reckon.plan.published.Receipt;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/**
 * The routes that compare two runs. The workers do that in a trial, whose key follows from the question. So a repeat finds
 * the answer, under any leader, until it expires.
 *
 * @param publisher throws unless this coordinator leads, as does the admission
 */
public record DifferencesApi(
        Majority majority,
        Warehouse warehouse,
        String warehouseAddress,
        Supplier<Publisher> publisher,
        Supplier<Admission> admission) {
    private static final int KEY_DIGITS = 8;
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

    private record Listing(List<Differences> comparisons) {}

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/runs/*/differences", this::compare)
                        .openTo(TokenRole.ANALYST)
                        .inProjects(Route.Reach.OWN_NAMES),
                Route.slowGet(
                                "/v1/runs/*/differences",
                                request -> find(request.argument()).map(this::list))
                        .inProjects(Route.Reach.OWN_NAMES));
    }

    private Optional<Run> find(String key) {
        publisher.get().requireInStep();
        Optional<Run> run = majority.readFresh(view -> view.run(key));
        run.ifPresent(Audience::requireEveryReader);
        return run;
    }

    private Listing list(Run run) {
        try (Database database = new Database(List.of(Scratch.FOLDER))) {
            return new Listing(majority.read(LedgerView::trials).reversed().stream()
                    .filter(trial -> trial.state() == Run.State.TRIED
                            && trial.isBeside(run)
                            && trial.shortKey().startsWith(Comparisons.KEY_PREFIX))
                    .filter(trial -> trial.key().contains(markOf(run.id())) && !hasLostItsFiles(trial))
                    .map(trial -> Summary.read(trial, runs(), warehouseAddress, database))
                    .filter(found -> List.of(found.before(), found.after()).contains(run.key()))
                    .toList());
        }
    }

    private static String markOf(String text) {
        return Sha256.of(text).substring(0, KEY_DIGITS);
    }

    private Optional<Differences> compare(Request request) {
        Differences.Wish wish = request.body().isBlank()
                ? new Differences.Wish(null, List.of(), null)
                : request.bodyAs(Differences.Wish.class);
        Priority priority = Priority.parse(Objects.requireNonNullElse(wish.priority(), "normal"));
        request.caller().requireRightTo(priority);
        return find(request.argument()).map(after -> {
            ComparedRuns.requireTables(after);
            String project = after.profile().project();
            String other = Optional.ofNullable(wish.before())
                    .or(() -> Optional.ofNullable(after.profile().replaces()))
                    .orElseThrow(() ->
                            mistake("'" + after.key() + "' replaces no run, so name the one to compare it with."));
            Run before = find(other)
                    .filter(after::isBeside)
                    .orElseThrow(() -> mistake("There is no run with key '" + other + "'"
                            + (project.isEmpty() ? "" : " " + Project.describe(project)) + "."));
            String sql = pipelineFor(before, after, wish.ignore());
            String key = Project.fullName(project, Comparisons.KEY_PREFIX)
                    + String.join("-", markOf(before.id()), markOf(after.id()), markOf(sql));
            ObjectNode fields = ApiJson.MAPPER
                    .createObjectNode()
                    .put("file", "the differences of " + after.key() + " from " + before.key())
                    .put("sql", sql)
                    .put("input", "/")
                    .put("dry_run", true)
                    .put("project", project)
                    .put("priority", priority.text());
            Run comparison = tried(key, Request.convert(fields, PipelineRequest.class), request.caller());
            try (Database database = new Database(List.of(Scratch.FOLDER))) {
                return Summary.read(comparison, runs(), warehouseAddress, database);
            }
        });
    }

    private String pipelineFor(Run before, Run after, List<String> ignored) {
        Optional<SortedMap<String, SortedMap<String, String>>> drawnBefore = drawnBy(before);
        Optional<SortedMap<String, SortedMap<String, String>>> drawnAfter = drawnBy(after);
        SortedMap<String, Side> old = tablesOf(before, drawnBefore.orElseGet(() -> plainOf(drawnAfter)));
        SortedMap<String, Side> now = tablesOf(after, drawnAfter.orElseGet(() -> plainOf(drawnBefore)));
        if (drawnBefore.isEmpty() && drawnAfter.isEmpty() && after.drawsNumbers() && ignored.isEmpty()) {
            throw mistake(
                    "The releases of both runs did not record which columns have drawn numbers. Name those with --ignore.");
        }
        for (String text : ignored) {
            if (Lists.join(old.values(), now.values()).stream()
                    .noneMatch(side -> side.fields().values().stream().anyMatch(field -> side.names(text, field)))) {
                throw mistake("Neither run has a column " + text + " to ignore.");
            }
        }
        List<TablePair> pairs = Stream.concat(old.keySet().stream(), now.keySet().stream())
                .distinct()
                .sorted()
                .map(table -> TablePair.of(old.get(table), now.get(table), ignored))
                .toList();
        String notice = before.isTrial() || after.isTrial() ? Trials.NOTICE : null;
        List<ChangedSeries> series =
                pairs.stream().anyMatch(TablePair::hidesDraws) ? changedSeries(before, after) : List.of();
        return Summary.pipeline(
                new Summary.Heading(before.key(), after.key(), notice, Lists.map(pairs, TablePair::shape), series),
                pairs);
    }

    private static List<ChangedSeries> changedSeries(Run before, Run after) {
        return Stream.of(before, after)
                .flatMap(run -> run.result().drawn().keySet().stream())
                .distinct()
                .sorted()
                .map(series -> new ChangedSeries(series, countOf(before, series), countOf(after, series)))
                .filter(series -> series.before() != series.after())
                .limit(Summary.SHOWN_ROWS)
                .toList();
    }

    private static long countOf(Run run, String series) {
        return Optional.ofNullable(run.result().drawn().get(series))
                .map(Receipt.Numbers::count)
                .orElse(0L);
    }

    private Optional<SortedMap<String, SortedMap<String, String>>> drawnBy(Run run) {
        return new RunRecords(warehouse, warehouseAddress, run).account().map(RunAccount::formulas);
    }

    /** A run of a release that recorded no formulas has its plain numbers where the other run has. */
    private static SortedMap<String, SortedMap<String, String>> plainOf(
            Optional<SortedMap<String, SortedMap<String, String>>> other) {
        SortedMap<String, SortedMap<String, String>> plain = new TreeMap<>();
        other.orElseGet(TreeMap::new).forEach((table, formulas) -> {
            SortedMap<String, String> own = new TreeMap<>(formulas);
            own.values()
                    .removeIf(
                            text -> Drawing.parse(text).filter(Drawing::isPlain).isEmpty());
            own.replaceAll((_, _) -> new Drawing(Drawing.PLAIN, true).text());
            plain.put(table, own);
        });
        return plain;
    }

    private SortedMap<String, Side> tablesOf(Run run, Map<String, SortedMap<String, String>> drawn) {
        try (PublishedColumns columns = new PublishedColumns(warehouseAddress)) {
            return Side.allOf(run, runs().tablesOf(run), drawn, columns);
        }
    }

    private Run tried(String key, PipelineRequest pipeline, Caller caller) {
        Publisher ofThisTerm = publisher.get();
        majority.read(view -> view.unfailedRun(key))
                .filter(this::hasLostItsFiles)
                .ifPresent(trial -> majority.apply(new Command.Expire(trial.id())));
        Run admitted = majority.read(view -> view.unfailedRun(key))
                .filter(Run::isTrial)
                .orElseGet(() -> admission
                        .get()
                        .admit(
                                pipeline,
                                Submission.ticketFor(key, UUID.randomUUID().toString()),
                                caller.name()));
        Supplier<Run> latest =
                () -> majority.read(view -> view.runEver(admitted.id())).orElseThrow(majority::notLeader);
        while (latest.get().state().isUndecided()) {
            if (ofThisTerm.isClosed()) {
                throw majority.notLeader();
            }
            var _ = majority.changes()
                    .await(LOOK_AGAIN, () -> !latest.get().state().isUndecided());
        }
        Run ended = latest.get();
        if (ended.state() != Run.State.TRIED) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The runs could not be compared: " + ended.result().error());
        }
        return ended;
    }

    /** A restored ledger can know a trial that has expired since its backup. */
    private boolean hasLostItsFiles(Run trial) {
        return trial.state() == Run.State.TRIED
                && TrialOutput.of(warehouseAddress, trial.id()).find().isEmpty();
    }

    private static ReckonException mistake(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }

    private ComparedRuns runs() {
        return new ComparedRuns(majority, warehouse, warehouseAddress);
    }
}
