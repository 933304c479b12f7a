package reckon.coordinator.index;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import reckon.api.ApiJson;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.coordinator.Services;
import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.Billing;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.catalog.PublishedFile;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.KeyColumn;
import reckon.plan.index.UniqueIndex;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.AdoptionSql.Keys;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds the claims of earlier runs and records their adoption. The workers compute them in a run of its own, which
 * draws no numbers and is retired once its tables are among the claims. Its methods block.
 */
public record ClaimBuilder(Services services, Publisher publisher, SchedulerHost scheduler, Admission admission) {
    private static final int RUNS_AT_ONCE = 200;
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

    /** @param columns empty if neither a bound pipeline nor another run has fixed their types */
    record Target(String index, List<String> names, List<KeyColumn> columns) {
        Target(UniqueIndex index) {
            this(index.name(), Lists.map(index.columns(), KeyColumn::name), index.columns());
        }
    }

    /** Adopts the pipeline's earlier runs as far as that needs no operator's word. Returns the warnings. */
    public List<String> adoptExact(Billing billing, RunProfile profile, Predicate<String> indexes) {
        publisher.amend(Lists.filter(
                new Adoption(billing.request(), profile).fromVariables(admission.visibleRuns()),
                adopted -> indexes.test(adopted.index())));
        List<String> warnings = new ArrayList<>();
        for (UniqueIndex index : billing.pipeline().indexes()) {
            Supplier<List<Run>> runs = () -> admission.visibleRuns().indexes().adoptable(profile, index.name());
            if (index.output() != null
                    && indexes.test(index.name())
                    && !runs.get().isEmpty()) {
                // Of two submissions the second finds the work done, and leaves the first one's history as it is.
                synchronized (admission) {
                    warnings.addAll(fromOutput(index, index.output(), runs.get(), billing.request()));
                }
            }
        }
        return warnings;
    }

    /** Adopts those of the runs that published the table with the index's columns. */
    private List<String> fromOutput(UniqueIndex index, String table, List<Run> runs, PipelineRequest request) {
        Target target = new Target(index);
        Map<Keys, List<KeyColumn>> exact = new LinkedHashMap<>();
        for (Run run : runs) {
            try {
                Keys keys = ofTables(run, AdoptionSql.select(target.names, table));
                exact.put(keys, columnsOf(keys, target, request));
            } catch (ReckonException e) {
                if (e.kind() != USAGE) {
                    throw e;
                }
            }
        }
        return build(target, exact, request);
    }

    Keys ofTables(Run run, String query) {
        if (run.retention() != Retention.KEPT) {
            throw new ReckonException(USAGE, "Run '" + run.key() + "' has been retired, so its tables cannot be read.");
        }
        return AdoptionSql.ofTables(run.key(), Lists.distinct(Lists.map(filesOf(run), OutputFile::table)), query);
    }

    /** Returns the warnings. */
    List<String> adopt(Target target, List<Keys> runs, PipelineRequest request) {
        Map<Keys, List<KeyColumn>> typed = new LinkedHashMap<>();
        for (Keys keys : runs) {
            List<KeyColumn> wanted = typed.values().stream().findFirst().orElse(target.columns);
            typed.put(keys, columnsOf(keys, new Target(target.index, target.names, wanted), request));
        }
        return build(target, typed, request);
    }

    /** With the request's variables and zone, and with its input if the keys are computed from that. */
    private static PipelineRequest requestFor(String key, List<Keys> runs, Target target, PipelineRequest request) {
        ObjectNode fields = ApiJson.MAPPER
                .createObjectNode()
                .put("key", key)
                .put(
                        "file",
                        "the keys of " + (runs.size() == 1 ? runs.getFirst().run() : "earlier runs"))
                .put("sql", AdoptionSql.pipeline(runs, target.names))
                .put("input", "/")
                .put("max_rejects", Long.MAX_VALUE);
        List<String> kept = runs.getFirst().preamble().isEmpty()
                ? List.of("variables", "time_zone", "priority")
                : List.of(
                        "variables",
                        "time_zone",
                        "priority",
                        "input",
                        "mounts",
                        "input_on_workers",
                        "expect",
                        "expect_files");
        fields.setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(request).retain(kept));
        return ApiJson.MAPPER.convertValue(fields, PipelineRequest.class);
    }

    Pipeline bind(PipelineRequest request, Instant now) {
        return admission.planWithoutClaims(request, now, Planning::pipeline);
    }

    private List<KeyColumn> columnsOf(Keys keys, Target target, PipelineRequest request) {
        Pipeline.Step table = Lists.filter(
                        bind(requestFor(Amendment.Adopted.KEY_PREFIX, List.of(keys), target, request), Instant.now())
                                .steps(),
                        step -> step.name().equals(AdoptionSql.tableOf(0)))
                .getFirst();
        List<KeyColumn> columns = AdoptionSql.asKey(table.body().columns(), target.names);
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

    private List<String> build(Target target, Map<Keys, List<KeyColumn>> runs, PipelineRequest request) {
        return runs.entrySet().stream()
                .gather(Gatherers.windowFixed(RUNS_AT_ONCE))
                .flatMap(batch -> buildAtOnce(target, batch, request).stream())
                .toList();
    }

    private Optional<String> buildAtOnce(
            Target target, List<Map.Entry<Keys, List<KeyColumn>>> runs, PipelineRequest request) {
        String key = Amendment.Adopted.KEY_PREFIX + UUID.randomUUID();
        admission.awaitedAdoptions.add(key);
        try {
            return buildUnder(key, target, runs, request);
        } finally {
            admission.awaitedAdoptions.remove(key);
        }
    }

    /** Of the claims that the run of this key builds at this position. */
    static String folderOf(String index, String key, int position) {
        return Claims.folderOf(index, key + " " + position);
    }

    private Optional<String> buildUnder(
            String key, Target target, List<Map.Entry<Keys, List<KeyColumn>>> runs, PipelineRequest request) {
        Run run = await(
                admission.admit(
                        requestFor(key, Lists.map(runs, Map.Entry::getKey), target, request),
                        key,
                        Caller.CLUSTER.name()),
                now -> !now.state().isUndecided() && now.state() != Run.State.COMMITTED);
        if (run.state() != Run.State.PUBLISHED) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The claims of earlier runs in the unique index %s could not be built: %s"
                            .formatted(target.index, run.result().error()));
        }
        List<OutputFile> files = filesOf(run);
        List<Amendment> adoptions = new ArrayList<>();
        for (Map.Entry<Keys, List<KeyColumn>> each : runs) {
            List<OutputFile> own = ofTable(files, AdoptionSql.tableOf(adoptions.size()));
            String folder = folderOf(target.index, key, adoptions.size());
            services.warehouse().claims().keep(folder, own);
            adoptions.add(
                    new Amendment.Adopted(each.getKey().run(), Claims.of(target.index, each.getValue(), folder, own)));
        }
        publisher.amend(adoptions);
        long duplicates = Claims.rowsIn(ofTable(files, Amendment.Adopted.DUPLICATES));
        if (duplicates > 0) {
            return Optional.of(
                    "%d key(s) of the unique index %s were billed more than once, or are NULL, in the runs that it has adopted. The table %s of `reckon output %s` lists them."
                            .formatted(duplicates, target.index, Amendment.Adopted.DUPLICATES, key));
        }
        services.majority().apply(new Command.Retire(key, true));
        var _ = await(run, now -> now.retention() == Retention.RETIRED);
        return Optional.empty();
    }

    private static List<OutputFile> ofTable(List<OutputFile> files, String table) {
        return Lists.filter(files, file -> file.table().equals(table));
    }

    private List<OutputFile> filesOf(Run run) {
        return Lists.map(PublishedFile.allOf(services.warehouse(), run.key(), run.id()), PublishedFile::written);
    }

    private Run await(Run run, Predicate<Run> condition) {
        Supplier<Optional<Run>> found =
                () -> services.majority().read(view -> view.runEver(run.id())).filter(condition);
        while (found.get().isEmpty()) {
            PlanningThread.checkpoint();
            if (publisher.isClosed()) {
                throw services.majority().notLeader();
            }
            var _ = services.changes().await(LOOK_AGAIN, () -> found.get().isPresent());
        }
        return found.get().orElseThrow();
    }
}
