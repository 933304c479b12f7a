package reckon.coordinator.index;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import reckon.api.ApiJson;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.RunPlanner;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.pin.PublishedFile;
import reckon.ledger.Command;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Column;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TableOutline;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.AdoptionSql.Keys;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds the claims of earlier runs and records their adoption. The workers compute them in a run of its own, which
 * draws no numbers and is retired once its tables are among the claims. Its methods block.
 */
public record ClaimBuilder(
        Majority majority,
        Warehouse warehouse,
        String warehouseAddress,
        Publisher publisher,
        Admission admission,
        RunPlanner planner,
        RunChecks checks) {
    private static final int RUNS_AT_ONCE = 200;
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);
    private static final Duration USUAL_PUBLICATION = Duration.ofSeconds(10);

    /** @param columns empty if neither a bound pipeline nor another run has fixed their types */
    record Target(String index, String table, List<String> names, List<KeyColumn> columns) {
        Target(UniqueIndex index) {
            this(index.name(), index.table(), Lists.map(index.columns(), KeyColumn::name), index.columns());
        }
    }

    /**
     * What a rebuilt run sees, and what it must match.
     *
     * @param compared the tables that the keys' preamble compares, by position
     * @param onOtherCount hears that the run had claimed more or fewer keys, and throws unless that may be
     */
    record Scene(
            Function<String, IndexHistory> claimed,
            UnaryOperator<PublishedView> published,
            List<String> compared,
            Consumer<String> onOtherCount) {
        static final Scene NONE = new Scene(IndexHistory::empty, UnaryOperator.identity(), List.of(), complaint -> {
            throw AdoptionRequest.mistake(complaint);
        });
    }

    Keys ofTables(Run run, String query) {
        if (run.retention() != Retention.KEPT) {
            throw new ReckonException(USAGE, "Run '" + run.key() + "' has been retired, so its tables cannot be read.");
        }
        Keys keys = AdoptionSql.ofTables(run.shortKey(), tablesOf(run), query);
        return new Keys(run.key(), keys.preamble(), keys.query());
    }

    List<String> tablesOf(Run run) {
        return Lists.distinct(Lists.map(filesOf(run), OutputFile::table));
    }

    void adopt(Target target, Map<Keys, List<KeyColumn>> runs, PipelineRequest request, Scene scene) {
        runs.entrySet().stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).forEach(batch -> {
            // Of two adoptions at once, the one that ends later must find the keys that they share.
            if (!buildAtOnce(target, batch, request, scene)) {
                var _ = buildAtOnce(target, batch, request, scene);
            }
        });
    }

    /** With the request's variables and zone, and with its input if the keys are computed from that. */
    private static PipelineRequest requestFor(String key, List<Keys> runs, String sql, PipelineRequest request) {
        ObjectNode fields = ApiJson.MAPPER
                .createObjectNode()
                .put("key", key)
                .put(
                        "file",
                        "the keys of " + (runs.size() == 1 ? runs.getFirst().run() : "earlier runs"))
                .put("sql", sql)
                .put("input", request.project().isEmpty() ? "/" : PipelineRequest.NO_INPUT)
                .put("project", request.project())
                .put("max_rejects", Long.MAX_VALUE);
        List<String> kept = runs.getFirst().preamble().isEmpty()
                ? List.of("variables", "time_zone", "priority")
                : List.of(
                        "variables",
                        "time_zone",
                        "priority",
                        "input",
                        "mounts",
                        "exclude",
                        "input_on_workers",
                        "expect",
                        "expect_files");
        fields.setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(request).retain(kept));
        return ApiJson.MAPPER.convertValue(fields, PipelineRequest.class);
    }

    Pipeline bind(PipelineRequest request, Instant now, UnaryOperator<PublishedView> published) {
        return planner.requests().planWithoutClaims(request, now, published, Planning::pipeline);
    }

    List<Column> columnsOf(Keys query, PipelineRequest request) {
        String sql = "CREATE TABLE %s AS %s".formatted(AdoptionSql.tableOf(0), query.query());
        Pipeline bound = bind(
                requestFor(
                        Project.fullName(request.project(), Amendment.Adopted.KEY_PREFIX),
                        List.of(query),
                        sql,
                        request),
                Instant.now(),
                UnaryOperator.identity());
        return Lists.filter(bound.steps(), step -> step.name().equals(AdoptionSql.tableOf(0)))
                .getFirst()
                .body()
                .columns();
    }

    List<KeyColumn> columnsOf(Keys keys, Target target, PipelineRequest request) {
        List<KeyColumn> columns = AdoptionSql.asKey(columnsOf(keys, request), target.names);
        if (!target.columns.isEmpty() && !KeyColumn.match(columns, target.columns)) {
            throw new ReckonException(
                    USAGE,
                    "The unique index %s has the columns %s, but the keys of run '%s' would have %s. Cast them."
                            .formatted(
                                    target.index,
                                    KeyColumn.describe(target.columns),
                                    keys.run(),
                                    KeyColumn.describe(columns)));
        }
        return columns;
    }

    /** Returns whether the keys were compared with all runs that have claims now. */
    private boolean buildAtOnce(
            Target target, List<Map.Entry<Keys, List<KeyColumn>>> runs, PipelineRequest request, Scene scene) {
        String key = Project.fullName(request.project(), Amendment.Adopted.KEY_PREFIX + UUID.randomUUID());
        List<Keys> queries = Lists.map(runs, Map.Entry::getKey);
        List<String> keys = Lists.map(queries, Keys::run);
        List<IndexHistory.Held> standing = standingBeside(request.project(), target.index, keys);
        // Lost claims are compared when they are built again. Waiting for them would leave two lost nights no way on.
        List<IndexHistory.Held> whole = Lists.filter(standing, held -> checks.areWhole(held.run(), held.claims()));
        IndexHistory others = new IndexHistory(key, runs.getFirst().getValue(), whole, null, List.of());
        PipelineRequest own = requestFor(key, queries, AdoptionSql.pipeline(queries, target.names, others), request);
        withOwnRun(
                key,
                target,
                own,
                view -> scene.published.apply(view).show(name -> name.equals(key) ? others : scene.claimed.apply(name)),
                run -> keep(run, target, runs, scene));
        awaitCommitsIn(request.project(), target.index);
        return Set.copyOf(Lists.map(standing, IndexHistory.Held::run))
                .containsAll(Lists.map(standingBeside(request.project(), target.index, keys), IndexHistory.Held::run));
    }

    /** Computes the keys and keeps none. Returns the outlines of {@link AdoptionSql#fingerprint}'s tables. */
    List<TableOutline> tryOut(Target target, Keys keys, PipelineRequest request, Scene scene) {
        List<TableOutline> found = new ArrayList<>();
        String key = Project.fullName(request.project(), Amendment.Adopted.KEY_PREFIX + UUID.randomUUID());
        PipelineRequest own = requestFor(key, List.of(keys), AdoptionSql.fingerprint(keys, target.names), request);
        withOwnRun(key, target, own, view -> scene.published.apply(view).show(scene.claimed), run -> {
            found.addAll(run.profile().contents());
            majority.apply(new Command.Retire(key, true));
        });
        return found;
    }

    /** A run stands from its commit, but its claims can be compared only once it is visible. */
    void awaitCommitsIn(String project, String index) {
        PublishedRuns visible = planner.requests().visibleRuns(project);
        for (Run run : majority.read(view -> view.published(project)).all()) {
            if (visible.find(run.key()).isEmpty()
                    && run.profile().use().declared().contains(index)) {
                AdoptionRequest.require(
                        majority.changes()
                                .await(
                                        USUAL_PUBLICATION,
                                        () -> majority.read(view -> view.runEver(run.id()))
                                                .filter(now -> now.state() == Run.State.COMMITTED)
                                                .isEmpty()),
                        ("The adopted keys cannot be compared with those of run '%s', which is committed and not visible."
                                        + " Repeat this command once it is published or void.")
                                .formatted(run.key()));
            }
        }
    }

    /** None for a replaced run, whose keys others may have taken since. */
    List<IndexHistory.Held> standingBeside(String project, String index, List<String> keys) {
        PublishedRuns runs = planner.requests().visibleRuns(project);
        return keys.stream().allMatch(key -> runs.replacementOf(key).isPresent())
                ? List.of()
                : Lists.filter(
                        runs.indexes().history(index, null, null).standing(), held -> !keys.contains(held.run()));
    }

    /** A run that declared the index has recorded how many keys it had. */
    void requireItsCount(String key, Claims rebuilt) {
        compareCounts(key, rebuilt, Scene.NONE);
    }

    private void compareCounts(String key, Claims rebuilt, Scene scene) {
        for (Claims own : majority.read(view -> view.run(key))
                .orElseThrow()
                .profile()
                .use()
                .claims()) {
            if (own.index().equals(rebuilt.index()) && own.count() != rebuilt.count()) {
                scene.onOtherCount.accept("Run '%s' claimed %d key(s) in %s, and this would give it %d."
                        .formatted(key, own.count(), own.index(), rebuilt.count()));
            }
        }
    }

    /** Of the claims that the run of this key builds at this position. */
    static String folderOf(String index, String key, int position) {
        return Claims.folderOf(index, key + " " + position);
    }

    private void withOwnRun(
            String key, Target target, PipelineRequest request, Consumer<PublishedView> view, Consumer<Run> reader) {
        // It would queue behind such a run, which may itself wait for these claims.
        awaitCommitsIn(request.project(), target.index);
        planner.awaitedAdoptions.put(key, new RunPlanner.Adoption(target.index, view));
        try {
            reader.accept(publish(key, target, request));
        } finally {
            planner.awaitedAdoptions.remove(key);
        }
    }

    private Run publish(String key, Target target, PipelineRequest request) {
        Run run = await(
                admission.admit(request, key, Caller.CLUSTER.name()),
                now -> !now.state().isUndecided() && now.state() != Run.State.COMMITTED);
        if (run.state() != Run.State.PUBLISHED) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The claims of earlier runs in the unique index %s could not be built: %s"
                            .formatted(target.index, run.result().error()));
        }
        return run;
    }

    private void keep(Run run, Target target, List<Map.Entry<Keys, List<KeyColumn>>> runs, Scene scene) {
        String key = run.key();
        List<OutputFile> files = filesOf(run);
        for (int table = 0; table < scene.compared.size(); table++) {
            if (Claims.rowsIn(ofTable(files, AdoptionSql.differenceOf(table))) > 0) {
                throw new ReckonException(
                        USAGE,
                        ("From this input, the pipeline computes another table %s than run '%s' published, so its keys are not what that run"
                                        + " billed. Adopt with a copy of the SQL as it ran then, with the index added, or use --from.")
                                .formatted(
                                        scene.compared.get(table),
                                        runs.getFirst().getKey().run()));
            }
        }
        long twice = Claims.rowsIn(ofTable(files, Amendment.Adopted.DUPLICATES));
        List<Amendment> adoptions = new ArrayList<>();
        Map<String, List<OutputFile>> folders = new LinkedHashMap<>();
        for (Map.Entry<Keys, List<KeyColumn>> each : runs) {
            List<OutputFile> own = ofTable(files, AdoptionSql.tableOf(adoptions.size()));
            String folder = folderOf(target.index, key, adoptions.size());
            Claims claims =
                    Claims.of(target.index, each.getValue(), folder, own).on(target.table);
            compareCounts(each.getKey().run(), claims, scene);
            folders.put(folder, own);
            adoptions.add(new Amendment.Adopted(
                    each.getKey().run(), claims, twice == 0 ? null : new Amendment.Duplicates(twice, key)));
        }
        folders.forEach(warehouse.claims()::keep);
        publisher.amend(adoptions);
        if (twice == 0) {
            majority.apply(new Command.Retire(key, true));
        }
    }

    private static List<OutputFile> ofTable(List<OutputFile> files, String table) {
        return Lists.filter(files, file -> file.table().equals(table));
    }

    private List<OutputFile> filesOf(Run run) {
        return Lists.map(PublishedFile.allOf(warehouse, run.key(), run.id()), PublishedFile::written);
    }

    private Run await(Run run, Predicate<Run> condition) {
        Supplier<Optional<Run>> found =
                () -> majority.read(view -> view.runEver(run.id())).filter(condition);
        while (found.get().isEmpty()) {
            PlanningThread.checkpoint();
            if (publisher.isClosed()) {
                throw majority.notLeader();
            }
            var _ = majority.changes().await(LOOK_AGAIN, () -> found.get().isPresent());
        }
        return found.get().orElseThrow();
    }
}
