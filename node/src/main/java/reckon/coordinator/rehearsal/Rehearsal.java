package reckon.coordinator.rehearsal;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.IOUtils;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Billing;
import reckon.coordinator.admission.Submission;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.records.AdmittedPlan;
import reckon.input.catalog.Catalog;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.ledger.Command;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Replica;
import reckon.plan.Lists;
import reckon.plan.RunSettings;
import reckon.plan.ScratchUse;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.revise.Made;
import reckon.planner.PlanOptions;
import reckon.planner.revise.Revisable;
import reckon.planner.revise.Reviser;
import reckon.planner.revise.Surprises;
import reckon.protocol.Work;
import reckon.sample.MadeUpJob;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;
import reckon.warehouse.Warehouse;

/** Plans made-up pipelines, so that the first real one does not pay for loading and compiling the planner. */
public final class Rehearsal {
    private static final int FILES = 12;
    private static final int ROWS_PER_FILE = 3000;
    private static final int PLANS = 4;
    private static final int LARGE_PLANS = 48;
    private static final int LARGE_ROWS = 80_000;
    private static final PlanOptions.Cluster CLUSTER = new PlanOptions.Cluster(4, 4, 8, 1 << 30);
    private static final String ROWS = """
            SELECT hash(range, $file) % 50000 AS id, 'k' || range % 7 AS kind, (range % 90)::INT AS team, hex(hash(range)) AS label,
                   (range % 1000 * 0.01)::DECIMAL(9, 2) AS amount, TIMESTAMP '2020-01-01' + to_seconds(range) AS seen
            FROM range($rows)""";

    private Rehearsal() {}

    /** Writes the input to a folder. */
    public static PipelineRequest prepare(Path folder, int rowsPerFile) throws IOException {
        Files.createDirectories(folder);
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(folder)));
                Statement statement = database.createStatement()) {
            for (int file = 0; file < FILES; file++) {
                statement.execute(
                        "COPY (" + ROWS.replace("$file", "" + file).replace("$rows", "" + rowsPerFile) + ") TO "
                                + Sql.literal(folder.resolve("rows-" + file + ".parquet")
                                        .toString()));
            }
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
        String sql = IOUtils.resourceToString("/reckon/coordinator/rehearsal.sql", StandardCharsets.UTF_8);
        return ApiJson.MAPPER.convertValue(
                Map.of("sql", sql, "input", folder.toString(), "variables", Map.of("since", "2020-01-01")),
                PipelineRequest.class);
    }

    /** @param follows whether another coordinator leads. One plan then does, which loads the code. */
    public static void plan(Path folder, BooleanSupplier follows) throws IOException {
        PipelineRequest request = prepare(folder, ROWS_PER_FILE);
        try (LocalSite site = LocalSite.ofMadeUpFiles()) {
            for (int i = 0; i == 0 || (i < PLANS && !follows.getAsBoolean()); i++) {
                Billing billing = admit(request, site, CLUSTER, Catalog.shared(site, request.input(), request.input()));
                if (i == 0) {
                    revise(billing.plan());
                }
            }
        }
    }

    /** For the cache of fast starts, which serves the binding processes too and has only what this one has loaded. */
    public static void bindHere(Path madeUpJob) {
        try (LocalSite site = LocalSite.ofMadeUpFiles();
                Catalog catalog = Catalog.shared(site, madeUpJob.toString(), madeUpJob.toString())) {
            var _ = Binder.bind(
                    "made-up.sql", MadeUpJob.sql(), new BindSettings(Map.of(), Instant.now(), "UTC"), catalog::pin);
        }
    }

    /** As if every task had finished without a row, and the last had then run out of memory. */
    private static void revise(Revisable.Plan first) {
        StagePlan plan = first.planned().plan();
        var made = new Made(
                Lists.map(plan.stages(), Stage::tasks),
                Lists.map(plan.stages(), _ -> true),
                Lists.map(plan.stages(), _ -> 0L),
                Lists.map(plan.edges(), _ -> new Made.Flow(0, 0, 0, true)),
                plan.stages().getLast().id(),
                List.of(),
                ScratchUse.NONE,
                1);
        var _ = new Reviser(plan, first.revisable())
                .revise(made, CLUSTER, new Surprises(plan, CLUSTER).in(made, CLUSTER.slots()));
    }

    /**
     * Has the planner's rules, and the loops over machines, files and tasks, compiled. It takes seconds, which only a
     * large cluster gets back.
     *
     * @param busy whether there is real work, which ends it
     */
    public static void planLarge(Path folder, BooleanSupplier busy) throws IOException {
        MadeUpJob.write(folder, 1, LARGE_ROWS, 1);
        PipelineRequest request = ApiJson.MAPPER.convertValue(
                Map.of("sql", MadeUpJob.sql(), "input", folder.toString()), PipelineRequest.class);
        try (LocalSite site = LocalSite.ofMadeUpFiles()) {
            Map<InputSite.SurveyRequest, Survey> surveys = new ConcurrentHashMap<>();
            SortedMap<String, RemoteSite> machines = new TreeMap<>();
            for (int machine = 0; machine < MadeUpSite.MACHINES; machine++) {
                machines.put(
                        "m" + machine,
                        new MadeUpSite(machine, site, asked -> surveys.computeIfAbsent(asked, site::survey)));
            }
            var cluster = new PlanOptions.Cluster(machines.size(), machines.size(), machines.size(), 1 << 30);
            for (int i = 0; i < LARGE_PLANS && !busy.getAsBoolean(); i++) {
                admit(
                        request,
                        site,
                        cluster,
                        Catalog.onMachines(machines, MadeUpSite.FILES, site, request.input(), request.input()));
            }
        }
    }

    /** Takes a request as far as admission would, but records nothing. */
    private static Billing admit(
            PipelineRequest request, InputSite site, PlanOptions.Cluster cluster, Catalog catalog) {
        return encode(Planning.with(
                request,
                Instant.now(),
                catalog,
                site,
                PublishedView.of(Warehouse.open(request.input()), null),
                cluster,
                planning -> new Billing(request, planning)));
    }

    /** Takes its plan through the ledger's command, and on to what workers get. */
    static Billing encode(Billing billing) {
        PipelineRequest request = billing.request();
        Command.Admit admit = new Submission("", request, Instant.now(), 0)
                .command(billing, billing.profile(""), new PublishedRuns(List.of()), List.of());
        var _ = new Replica().draft().decide(1, new Command.Submit("made-up", admit));
        var _ = new Work(
                        AdmittedPlan.decode(admit.plan()).stages(),
                        new RunSettings("", "", "", "UTC", new TreeMap<>(), 0))
                .encode();
        return billing;
    }
}
