package reckon.sql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.sql.Sql;
import reckon.sql.Workbench;
import reckon.sql.database.Databases;
import reckon.sql.database.Session;

/** The shapes that only the planner makes; the round trips cover the binder's. */
class SqlWriterTest {
    private static final Column A = new Column(1, "a", Type.INTEGER);
    private static final Column B = new Column(2, "b", Type.INTEGER);
    private static final Column X = new Column(3, "x", Type.INTEGER);
    private static final Column Y = new Column(4, "y", Type.INTEGER);
    private static final Column MARK = new Column(5, "mark", Type.BOOLEAN);
    private static final Rel LEFT = new Rel.Scan(0, List.of(A, B));
    private static final Rel RIGHT = new Rel.Scan(1, List.of(X, Y));
    private static final Expr B_BELOW_Y = new Expr.Compare(Expr.Comparison.LESS, B.ref(), Y.ref());

    private static Session session;

    @BeforeAll
    static void createTables() throws SQLException {
        // As in a task, no filter becomes a join's condition.
        String disabled = Databases.PLANNED_SQL_DISABLES + ",filter_pushdown";
        session = new Session(Databases.open(new Databases.Settings(1, 0, null, "UTC", List.of(), disabled)));
        session.execute("""
                CREATE TABLE t0(c1, c2) AS VALUES (1, 3), (1, 1), (2, NULL), (NULL, 4), (1, 2), (4, 4);
                CREATE TABLE t1(c3, c4) AS VALUES (1, 2), (2, 2), (7, 1), (7, NULL), (NULL, 9)""");
    }

    @AfterAll
    static void close() {
        session.close();
    }

    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void everyJoinHashesItsKeysAndScansEachSideOnce(JoinKind kind) {
        for (Expr condition : List.of(Expr.Literal.TRUE, B_BELOW_Y)) {
            String plan = explain(join(kind, true, condition));
            assertThat(plan).contains("HASH_JOIN").doesNotContain("NESTED_LOOP", "BLOCKWISE", "CROSS_PRODUCT");
            assertThat(Pattern.compile("SEQ_SCAN").matcher(plan).results()).hasSize(2);
        }
    }

    @Test
    void aLongListIsHashedUnlessItsOperandHasAGuardAndCanRaise() {
        List<Expr> evens =
                LongStream.range(0, 30).mapToObj(n -> Expr.bigint(2 * n)).toList();
        Expr wide = new Expr.Cast(A.ref(), Type.BIGINT, false);
        Expr safe = new Expr.In(wide, evens);
        Expr raising = new Expr.In(Expr.call("+", Type.BIGINT, wide, Expr.bigint(0)), evens);
        Expr known = new Expr.Not(new Expr.IsNull(A.ref()));
        Expr never = new Expr.Compare(Expr.Comparison.LESS, A.ref(), A.ref());
        Expr guarded = Expr.or(List.of(never, raising));
        for (Expr predicate : List.of(
                raising,
                guarded,
                Expr.or(List.of(never, safe)),
                Expr.and(List.of(raising, known)),
                Expr.and(List.of(known, Raising.lenient(raising).orElseThrow())))) {
            Rel filter = new Rel.Filter(LEFT, predicate);
            assertThat(rows(filter)).isEqualTo(rows("FROM t0 WHERE c1 % 2 = 0"));
            assertThat(explain(filter).contains("HASH_JOIN")).isEqualTo(!predicate.equals(guarded));
        }
    }

    @Test
    void aMarkIsTheOrOfAllMatchTests() {
        for (boolean nullsEqual : List.of(false, true)) {
            for (Expr condition : List.of(Expr.Literal.TRUE, B_BELOW_Y)) {
                String test = (nullsEqual ? "c1 IS NOT DISTINCT FROM c3" : "c1 = c3") + " AND "
                        + SqlWriter.expression(condition, 0);
                assertThat(rows(join(JoinKind.MARK, nullsEqual, condition)))
                        .isEqualTo(rows("SELECT c1, c2, list_reduce(list(" + test
                                + "), lambda p, q: p OR q) FROM t0, t1 GROUP BY c1, c2"));
            }
        }
    }

    @Test
    void aSingleJoinFailsOnlyWhenALeftRowHasTwoMatches() {
        assertThat(rows(join(JoinKind.SINGLE, false, Expr.Literal.TRUE)))
                .isEqualTo(rows("FROM t0 LEFT JOIN t1 ON c1 = c3"));
        for (Expr condition : List.of(Expr.Literal.TRUE, B_BELOW_Y)) {
            assertThatThrownBy(() -> rows(new Rel.Join(JoinKind.SINGLE, LEFT, RIGHT, List.of(), condition, null)))
                    .hasMessageContaining("More than one row");
        }
        Rel sameKey = new Rel.Project(RIGHT, List.of(new Assignment(X, new Expr.Literal(Type.INTEGER, "4"))));
        Rel join = new Rel.Join(
                JoinKind.SINGLE, LEFT, sameKey, List.of(new Rel.JoinKey(A, X, false)), Expr.Literal.TRUE, null);
        assertThatThrownBy(() -> rows(new Rel.Project(join, List.of(Assignment.keep(A)))))
                .hasMessageContaining("More than one row");
    }

    @Test
    void tiesOrderPeersWithoutPartingThem() {
        Type list = Type.listOf(Type.INTEGER);
        Bound current = new Bound(BoundKind.CURRENT_ROW, null);
        Bound next = new Bound(BoundKind.FOLLOWING, new Expr.Literal(Type.INTEGER, "1"));
        Rel window = new Rel.Window(
                LEFT,
                List.of(),
                List.of(SortKey.ascending(A)),
                List.of(B),
                List.of(
                        WindowCall.of(new Column(10, "n", Type.BIGINT), "row_number"),
                        WindowCall.of(new Column(11, "rank", Type.BIGINT), "rank"),
                        WindowCall.of(new Column(12, "sum", Type.HUGEINT), "sum", B.ref()),
                        WindowCall.of(new Column(13, "last", Type.INTEGER), "last_value", B.ref()),
                        range(WindowCall.of(new Column(14, "peers", list), "list", B.ref()), current, current),
                        range(WindowCall.of(new Column(15, "near", list), "list", B.ref()), current, next)));
        assertThat(rows(window))
                .containsExactly(
                        "(1, 1, 1, 1, 6, 3, [1, 2, 3], [1, 2, 3, NULL])",
                        "(1, 2, 2, 1, 6, 3, [1, 2, 3], [1, 2, 3, NULL])",
                        "(1, 3, 3, 1, 6, 3, [1, 2, 3], [1, 2, 3, NULL])",
                        "(2, NULL, 4, 4, 6, NULL, [NULL], [NULL])",
                        "(4, 4, 5, 5, 10, 4, [4], [4])",
                        "(NULL, 4, 6, 6, 14, 4, [4], [4])");
    }

    @Test
    void fillGetsNoTies() {
        Rel known = new Rel.Filter(
                LEFT, new Expr.Compare(Expr.Comparison.GREATER, A.ref(), new Expr.Literal(Type.INTEGER, "1")));
        WindowCall fill = WindowCall.of(new Column(10, "filled", Type.INTEGER), "fill", B.ref());
        assertThat(rows(new Rel.Window(known, List.of(), List.of(SortKey.ascending(A)), List.of(B), List.of(fill))))
                .containsExactly("(2, NULL, 4)", "(4, 4, 4)");
    }

    @Test
    void tiesDecideADedupAndALimit() {
        assertThat(rows(new Rel.Dedup(LEFT, List.of(A), List.of(), List.of(B))))
                .containsExactly("(1, 1)", "(2, NULL)", "(4, 4)", "(NULL, 4)");
        assertThat(rows(new Rel.Limit(LEFT, List.of(SortKey.ascending(A)), List.of(B), 1, 1)))
                .containsExactly("(1, 2)");
    }

    @Test
    void textSurvivesQuoting() {
        String text = "a'b\"c\\\0; --\n";
        assertThat(session.evaluate(Sql.literal(text))).isEqualTo(text);
        assertThat(session.evaluate(SqlWriter.expression(new Expr.TaskIndex(), 7)))
                .isEqualTo("7");
    }

    @Test
    void aDatabaseTouchesNoOtherFileAndKeepsItsSettings() {
        assertThatThrownBy(() -> session.execute("FROM read_text('pom.xml')")).hasMessageContaining("Permission");
        assertThatThrownBy(() -> session.execute("SET enable_external_access = true"))
                .hasMessageContaining("locked");
    }

    @Test
    void aConfinedDatabaseStillSpills(@TempDir Path spill) throws SQLException {
        String sort =
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY hash(i), i) AS n FROM range(3000000) t(i))";
        try (Session small =
                        new Session(Databases.open(new Databases.Settings(1, 50L << 20, spill, "UTC", List.of(), "")));
                Session noDisk =
                        new Session(Databases.open(new Databases.Settings(1, 50L << 20, null, "UTC", List.of(), "")))) {
            assertThat(small.evaluate(sort)).isEqualTo("3000000");
            assertThatThrownBy(() -> noDisk.evaluate(sort)).hasMessageContaining("Out of Memory");
        }
    }

    private static WindowCall range(WindowCall call, Bound start, Bound end) {
        return new WindowCall(
                call.call(),
                new WindowCall.Frame(WindowCall.Unit.RANGE, start, end, WindowCall.Exclusion.NO_OTHERS),
                false);
    }

    private static Rel join(JoinKind kind, boolean nullsEqual, Expr condition) {
        return new Rel.Join(
                kind,
                LEFT,
                RIGHT,
                List.of(new Rel.JoinKey(A, X, nullsEqual)),
                condition,
                kind == JoinKind.MARK ? MARK : null);
    }

    private static String sql(Rel rel) {
        return new SqlWriter(
                        part -> part instanceof Rel.Scan scan
                                ? Optional.of("FROM t" + scan.source())
                                : Optional.empty(),
                        0)
                .select(rel);
    }

    private static List<String> rows(Rel rel) {
        return rows(sql(rel));
    }

    private static List<String> rows(String query) {
        List<String> rows = Workbench.rows(session, "(" + query + ")");
        return rows.subList(1, rows.size());
    }

    private static String explain(Rel rel) {
        try (var statement = session.connection().createStatement();
                var plan = statement.executeQuery("EXPLAIN (FORMAT json) " + sql(rel))) {
            plan.next();
            return plan.getString(2);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }
}
