package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.planner.ExprText;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.driver.Rewriter;
import reckon.planner.rewrite.Rewritten;
import reckon.planner.stage.StagePlanner;

/** Rewrites pipelines as if their tables were large, and runs the result on the few rows that they have. */
final class Rewrites implements AutoCloseable {
    static final PlanOptions ALL_RULES = InProcess.OPTIONS.withRowsPerTask(400);

    /** Scans of 40 shipments in 5 legs, where revision 2 cancels some; {@code code} is a number unless replaced. */
    private static final String EVENTS = """
            SELECT i % 40 AS shipment, CAST(i // 40 % 5 AS INTEGER) AS leg, CAST(i // 200 AS INTEGER) AS revision,
                   CASE WHEN i % 23 = 0 THEN 'BILL' WHEN i % 7 = 0 THEN 'VOID' ELSE 'SCAN' END AS kind,
                   nullif(i * 7 % 13, 5) AS customer, CAST(i % 17 AS DECIMAL(9, 2)) AS amount,
                   CASE WHEN i = 3 THEN 'oops' ELSE CAST(i % 9 AS VARCHAR) END AS code,
                   CASE i % 3 WHEN 0 THEN 0.0::DOUBLE WHEN 1 THEN -(0.0::DOUBLE) ELSE 1e16 * (i % 5 - 2) + 1 END AS reading,
                   'a remark that makes the row wide ' || i AS remark
            FROM range(1000) t(i)""";

    private static final String CUSTOMERS = """
            SELECT i AS customer, 'customer number ' || i AS name, CAST(i % 4 AS INTEGER) AS region,
                   CASE WHEN i <> 2 THEN i % 3 = 0 END AS held
            FROM range(12) t(i) WHERE i <> 8""";
    private static final String VIEWS = """
            CREATE VIEW e AS FROM read_parquet('events/*.parquet');
            CREATE VIEW c AS FROM read_parquet('customers/*.parquet');
            CREATE VIEW r AS FROM read_parquet('regions/*.parquet');
            """;

    final InProcess engine;
    private final long scale;

    /** @param scale how many times its rows the table of events claims to have */
    Rewrites(Path folder, long scale) {
        this.engine = new InProcess(folder);
        this.scale = scale;
        engine.write("events", 3, EVENTS);
        engine.write("customers", 1, CUSTOMERS);
        engine.write("regions", 1, "SELECT CAST(i AS INTEGER) AS region, 'R' || i AS label FROM range(4) t(i)");
    }

    /** A rewritten pipeline, with questions to ask of it. */
    record Plan(Rewritten rewritten) {
        <T extends Rel> List<T> all(Class<T> kind) {
            return operators().filter(kind::isInstance).map(kind::cast).toList();
        }

        <T extends Rel> T only(Class<T> kind) {
            assertThat(all(kind)).hasSize(1);
            return all(kind).getFirst();
        }

        List<Rel.JoinKind> joins() {
            return all(Rel.Join.class).stream().map(Rel.Join::kind).toList();
        }

        /** The terms of the filters that sit directly on an operator of this kind. */
        List<String> filtersOn(Class<? extends Rel> kind) {
            return all(Rel.Filter.class).stream()
                    .filter(filter -> kind.isInstance(filter.input()))
                    .flatMap(filter -> filter.predicate().conjuncts().stream())
                    .map(ExprText::of)
                    .toList();
        }

        List<String> notes(Predicate<Rewritten.Note> which) {
            return rewritten.notes().stream()
                    .filter(which)
                    .map(Rewritten.Note::text)
                    .toList();
        }

        boolean fired(Rule rule) {
            return !notes(note -> note.applied() && note.rule().equals(rule.label()))
                    .isEmpty();
        }

        List<Pipeline.Step> steps() {
            return rewritten.pipeline().steps();
        }

        private Stream<Rel> operators() {
            return steps().stream().flatMap(step -> step.body().operators());
        }
    }

    Plan plan(String sql, PlanOptions options) {
        return engine.bound(pipeline(sql), (pipeline, statistics) -> {
            Rewritten rewritten = Rewriter.rewrite(
                    withSources(
                            pipeline,
                            pipeline.sources().stream().map(this::enlarged).toList()),
                    statistics,
                    options);
            return new Plan(new Rewritten(withSources(rewritten.pipeline(), pipeline.sources()), rewritten.notes()));
        });
    }

    InProcess.Run run(String sql, PlanOptions options) {
        return run(plan(sql, options), options);
    }

    /** Asserts that the pipeline gives DuckDB's rows without the rule, and the same with it. Returns the plan with it. */
    Plan check(Rule rule, String sql) {
        return check(rule, sql, ALL_RULES);
    }

    Plan check(Rule rule, String sql, PlanOptions options) {
        Plan plan = plan(sql, options);
        engine.assertSameRows(engine.check(pipeline(sql), options.switchOff(rule)), run(plan, options));
        return plan;
    }

    /** For pipelines that leave a choice, so that DuckDB's rows may differ: every plan must make the same one. */
    Plan checkOneAnswer(String sql) {
        InProcess.Run naive = run(sql, ALL_RULES.asNaive());
        for (long rowsPerTask : new long[] {16, 400, 100_000}) {
            engine.assertSameRows(naive, run(sql, ALL_RULES.withRowsPerTask(rowsPerTask)));
        }
        engine.assertSameRows(naive, run(sql, ALL_RULES.switchOff(Rule.PRUNE_COLUMNS)));
        return plan(sql, ALL_RULES);
    }

    /** A bare query becomes the output. */
    static String pipeline(String sql) {
        return VIEWS + (sql.startsWith("CREATE") ? sql : "CREATE TABLE result AS " + sql);
    }

    private InProcess.Run run(Plan plan, PlanOptions options) {
        return engine.run(StagePlanner.plan(plan.rewritten().pipeline(), plan.rewritten(), Statistics.NONE, options));
    }

    private Source enlarged(Source source) {
        long factor = source.files().size() > 1 ? scale : 1;
        return new Source(
                source.spec(),
                source.fields().stream()
                        .map(field -> new Source.Field(field.name(), field.type(), field.bytes() * factor))
                        .toList(),
                source.files().stream()
                        .map(file -> new Source.PinnedFile(
                                file.path(),
                                file.bytes() * factor,
                                file.fingerprint(),
                                file.rows() * factor,
                                file.pieces(),
                                file.holders()))
                        .toList(),
                source.pinning());
    }

    private static Pipeline withSources(Pipeline pipeline, List<Source> sources) {
        return new Pipeline(sources, pipeline.steps(), pipeline.nextColumnId());
    }

    @Override
    public void close() {
        engine.close();
    }
}
