package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.Type.BIGINT;
import static reckon.plan.Type.BOOLEAN;
import static reckon.plan.Type.DOUBLE;
import static reckon.plan.Type.VARCHAR;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.columns.Expressions;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKey;
import reckon.plan.Rel.JoinKind;
import reckon.plan.SortKey;
import reckon.plan.StagePlan;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** Each tree runs with ample memory, with little and with none, and must give the rows that DuckDB alone gives. */
class OperatorsTest {
    private static final MemorySplit AMPLE = new MemorySplit(0, 0, 64 << 20, 64 << 20, 128 << 20);
    private static final MemorySplit LITTLE = new MemorySplit(0, 0, 1, 500_000, 128 << 20);
    private static final MemorySplit NONE = new MemorySplit(0, 0, 1, 1, 128 << 20);

    private final Plans plans = new Plans();
    private int checks;

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource(value = JoinKind.class, names = "SINGLE", mode = EnumSource.Mode.EXCLUDE)
    void joinsWithNullsAndRepeatedUniqueOrNoKeys(JoinKind kind) {
        for (int rightRows : List.of(0, 40, 300)) {
            Rel left = keyed(2500, 70);
            Rel right = keyed(rightRows, 50);
            Column mark = kind == JoinKind.MARK ? plans.column(BOOLEAN) : null;
            List<JoinKey> keys = IntStream.of(0, 1)
                    .mapToObj(i -> new JoinKey(at(left, i), at(right, i), i == 1 || mark != null))
                    .toList();
            check(new Rel.Join(kind, left, right, keys, Expr.Literal.TRUE, mark));
        }
    }

    /** From no other column to 8 bits of them, and then a table that would qualify but for one repeated key. */
    @ParameterizedTest
    @EnumSource(
            value = JoinKind.class,
            names = {"INNER", "LEFT", "ANTI"})
    void joinsWithTablesThatAreAFewBitsForEachKey(JoinKind kind) {
        Rel left = plans.generate(2500, "nullif(i - 700, 6), ['x', 'y', 'z'][i % 3 + 1]", BIGINT, VARCHAR);
        String key = "i * 3 - 600, ['x', 'y'][i % 2 + 1]";
        for (Rel right : List.of(
                plans.generate(500, key, BIGINT, VARCHAR),
                plans.generate(500, key + ", nullif(i % 3, 2) = 0", BIGINT, VARCHAR, BOOLEAN),
                plans.generate(500, key + ", i % 40 - 9, ['', NULL, 'a'][i % 3 + 1]", BIGINT, VARCHAR, BIGINT, VARCHAR),
                plans.generate(500, "i % 498, 'x', i = 499", BIGINT, VARCHAR, BOOLEAN))) {
            List<JoinKey> keys = List.of(
                    new JoinKey(at(left, 0), at(right, 0), true), new JoinKey(at(left, 1), at(right, 1), false));
            assertThat(check(new Rel.Join(kind, left, right, keys, Expr.Literal.TRUE, null)))
                    .isNotEmpty();
        }
    }

    @Test
    void aSampleTakesTheSameRowsWhateverTheMemory() {
        Rel rows = plans.generate(400_000, "CASE WHEN i % 3 = 0 THEN 7 ELSE i % 150001 END", BIGINT);
        StagePlan plan = plans.stage(1, plans.write("sample", new Rel.Sample(rows, List.of(), 0.02)));
        List<List<String>> samples = new ArrayList<>();
        for (MemorySplit memory : List.of(AMPLE, NONE)) {
            Path out = folder.resolve("out-" + samples.size());
            try (LocalExecution execution = new LocalExecution(folder.resolve("scratch"), 1, memory)) {
                execution.run(plan, folder, out);
            }
            samples.add(Plans.written(out, "sample"));
        }
        assertThat(samples.getLast()).hasSizeBetween(7500, 8500).isEqualTo(samples.getFirst());
    }

    @Test
    void keysWithFewValuesMissAtTheirEdges() {
        String numbers = "[-9223372036854775808, -2, -1, 0, 1, 2, NULL, 9223372036854775807][i % 8 + 1]";
        Rel left = plans.generate(400, numbers + ", ['a', '', 'c', 'other', NULL][i % 5 + 1]", BIGINT, VARCHAR);
        Rel right = plans.generate(8, "i % 3 - 1, ['a', ''][i % 2 + 1], i", BIGINT, VARCHAR, BIGINT);
        List<JoinKey> keys =
                List.of(new JoinKey(at(left, 0), at(right, 0), true), new JoinKey(at(left, 1), at(right, 1), true));
        check(new Rel.Join(JoinKind.LEFT, left, right, keys, Expr.Literal.TRUE, null));
    }

    @Test
    void sparseAndRepeatedKeysAcrossManyWordsOfABitmap() {
        Rel left = plans.generate(9000, "i - 100", BIGINT);
        Rel right = plans.generate(700, "i * i % 8192, i", BIGINT, BIGINT);
        List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
        check(new Rel.Join(JoinKind.LEFT, left, right, keys, Expr.Literal.TRUE, null));
    }

    @Test
    void joinsWithAConditionOrWithoutKeys() {
        Rel left = keyed(100, 70);
        Rel right = keyed(300, 50);
        Expr less = new Expr.Compare(
                Comparison.LESS, at(left, 2).ref(), at(right, 2).ref());
        List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
        check(new Rel.Join(JoinKind.INNER, left, right, keys, less, null));
        check(new Rel.Join(JoinKind.LEFT, left, right, keys, less, null));
        check(new Rel.Join(JoinKind.INNER, left, right, List.of(), Expr.Literal.TRUE, null));
    }

    @Test
    void zerosAndNansOfEitherSignMatch() {
        Rel left = plans.generate(4, "['0.0', '-0.0', 'nan', '1'][i + 1]", DOUBLE);
        Rel right = plans.generate(2, "['-0.0', '-nan'][i + 1]", DOUBLE);
        List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
        assertThat(check(new Rel.Join(JoinKind.ANTI, left, right, keys, Expr.Literal.TRUE, null)))
                .containsExactly("1.0");
    }

    @Test
    void dedupsAndWindows() {
        Rel rows = plans.generate(
                60_000, "if(i % 3 = 0, NULL, i // 4), nullif(repeat('key', i % 5), ''), i", BIGINT, VARCHAR, BIGINT);
        List<Column> keys = List.of(at(rows, 0));
        List<SortKey> order = List.of(new SortKey(at(rows, 1), true, true));
        List<Column> ties = List.of(at(rows, 2));
        check(new Rel.Dedup(rows, keys, order, ties));
        check(new Rel.Window(rows, keys, order, ties, List.of(WindowCall.of(plans.column(BIGINT), "row_number"))));
        check(new Rel.Window(
                rows,
                keys,
                order,
                ties,
                List.of(WindowCall.of(plans.column(BIGINT), "max", at(rows, 2).ref()))));
    }

    @Test
    void aFilterOnAnUnreadColumnMeetsOnlyADedupsWinners() {
        Rel rows = keyed(60_000, 20_000);
        Rel newest = new Rel.Dedup(
                rows, List.of(at(rows, 0)), List.of(new SortKey(at(rows, 2), true, true)), List.of(at(rows, 1)));
        Expr early = new Expr.Compare(Expr.Comparison.LESS, at(rows, 2).ref(), Expr.bigint(40_010));
        List<Assignment> kept = List.of(Assignment.keep(at(rows, 1)), Assignment.keep(at(rows, 0)));
        assertThat(check(new Rel.Project(new Rel.Filter(newest, early), kept))).hasSize(10);
    }

    @Test
    void computedValuesStayWithTheirRows() {
        Rel rows = keyed(100_000, 700);
        Expr sum = Expr.call("+", BIGINT, at(rows, 0).ref(), at(rows, 2).ref());
        Rel summed = plans.extend(plans.extend(rows, sum), new Expr.Literal(VARCHAR, "it's"));
        Expr third = new Expr.In(
                Expr.call("%", BIGINT, at(summed, 3).ref(), Expr.bigint(30)),
                IntStream.range(0, 10).mapToObj(Expr::bigint).toList());
        check(plans.extend(new Rel.Filter(summed, third), Expr.call("pi", DOUBLE)));
    }

    /** The subquery is a join that nothing announces, and a join lets the large batch pass the small one. */
    @Test
    void valuesThatComeBackInAnotherOrderFailTheTask() {
        List<Rel> branches = List.of(plans.generate(30, "i", BIGINT), plans.generate(500, "i", BIGINT));
        Rel rows = new Rel.Union(branches, List.of(plans.column(BIGINT)));
        Expr found = new Expr.Template(
                List.of("(", " IN (FROM range(9)))"), List.of(at(rows, 0).ref()), BOOLEAN);
        assertThatThrownBy(() -> run(plans.extend(rows, found))).hasStackTraceContaining("order of the rows");
    }

    @Test
    void aTermGuardsTheNextFromRowsOnWhichItRaises() {
        Rel rows = plans.generate(5000, "CASE WHEN i % 3 = 0 THEN 'x' ELSE i::VARCHAR END", VARCHAR);
        Expr digits = Expr.call("regexp_full_match", BOOLEAN, at(rows, 0).ref(), new Expr.Literal(VARCHAR, "[0-9]+"));
        Expr small = new Expr.Compare(Comparison.LESS, new Expr.Cast(at(rows, 0).ref(), BIGINT, false), Expr.bigint(5));
        assertThat(run(new Rel.Filter(rows, Expr.and(List.of(digits, small))))).containsExactly("1", "2", "4");
    }

    @Test
    void aFilterAboveAJoinInSqlDoesNotMeetTheRowsThatTheJoinDropped() {
        Rel left = plans.generate(2, "i, ['7', 'x'][i + 1]", BIGINT, VARCHAR);
        Rel right = plans.generate(1, "i + 1", BIGINT);
        Expr less = new Expr.Compare(
                Comparison.LESS, at(left, 0).ref(), at(right, 0).ref());
        Expr seven =
                new Expr.Compare(Comparison.EQUAL, new Expr.Cast(at(left, 1).ref(), BIGINT, false), Expr.bigint(7));
        assertThat(run(new Rel.Filter(new Rel.Join(JoinKind.INNER, left, right, List.of(), less, null), seven)))
                .containsExactly("0|7|1");
    }

    @Test
    void aggregatesUnionsLimitsAndUnnests() {
        Rel first = keyed(3000, 70);
        Rel second = keyed(10, 7);
        Rel union = new Rel.Union(List.of(first, second), keyed(0, 1).columns());
        AggregateCall count = AggregateCall.of(plans.column(BIGINT), "count_star");
        check(new Rel.Aggregate(union, List.of(), List.of(count)));
        Rel counts = new Rel.Aggregate(union, List.of(at(union, 1)), List.of(count));
        Rel top = new Rel.Limit(counts, List.of(SortKey.ascending(count.result())), List.of(at(union, 1)), 3, 1);
        Expr list = Expr.call("range", Type.listOf(BIGINT), count.result().ref());
        check(new Rel.Unnest(top, List.of(new Assignment(plans.column(BIGINT), list))));
    }

    @Test
    void aggregatesWhoseGroupsFitWhollyPartlyOrNotAtAll() {
        Type money = Type.decimal(12, 2);
        Rel rows = plans.generate(
                30_000,
                "nullif(i * 7 % 9001 - 1, 3), [NULL, '', 'é', 'key ' || i % 700][i % 4 + 1], (i % 3 - 1) * (1::HUGEINT << 80),"
                        + " if(i % 5 = 0, NULL, (i % 11 - 5) * 1844674407370955161), if(i % 4 = 1, NULL, (i % 1000 - 400) * 0.01)",
                BIGINT,
                VARCHAR,
                Type.HUGEINT,
                BIGINT,
                money);
        List<AggregateCall> calls = List.of(
                AggregateCall.of(plans.column(BIGINT), "count_star"),
                AggregateCall.of(plans.column(BIGINT), "count", at(rows, 1).ref()),
                AggregateCall.of(plans.column(Type.HUGEINT), "sum", at(rows, 2).ref()),
                AggregateCall.of(plans.column(Type.HUGEINT), "sum", at(rows, 3).ref()),
                AggregateCall.of(
                        plans.column(Type.decimal(38, 2)), "sum", at(rows, 4).ref()),
                AggregateCall.of(plans.column(BIGINT), "min", at(rows, 3).ref()),
                AggregateCall.of(plans.column(money), "max", at(rows, 4).ref()));
        for (List<Column> keys : List.of(List.<Column>of(), List.of(at(rows, 0)), List.of(at(rows, 1), at(rows, 2)))) {
            Rel.Aggregate aggregate = new Rel.Aggregate(rows, keys, calls);
            assertThat(SqlOperators.runs(aggregate)).isFalse();
            check(asText(aggregate));
            check(asText(new Rel.Aggregate(new Rel.Filter(rows, Expr.Literal.FALSE), keys, calls)));
        }
        check(new Rel.Aggregate(rows, List.of(at(rows, 1), at(rows, 0)), List.of()));
    }

    @Test
    void aSumBeyond128BitsFails() {
        Rel rows = plans.generate(3, "1::HUGEINT << 126", Type.HUGEINT);
        AggregateCall sum =
                AggregateCall.of(plans.column(Type.HUGEINT), "sum", at(rows, 0).ref());
        assertThatThrownBy(() -> run(new Rel.Aggregate(rows, List.of(), List.of(sum))))
                .hasMessageContaining("Overflow");
    }

    @Test
    void arithmeticIsExactBeyond64BitsAndFailsBeyondItsType() {
        Type wide = Type.decimal(28, 2);
        Rel rows = plans.generate(
                9000, "nullif(i - 20, 3) * 0.25, if(i < 8000, i, i * 1000000000000)", Type.decimal(12, 2), BIGINT);
        Expr price = new Expr.Cast(at(rows, 0).ref(), wide, false);
        Expr product = Expr.call(
                "*", Type.decimal(38, 4), price, new Expr.Cast(at(rows, 1).ref(), wide, false));
        Expr difference = Expr.call(
                "-",
                Type.decimal(13, 2),
                new Expr.Literal(Type.decimal(12, 2), "1"),
                at(rows, 0).ref());
        for (Expr value :
                List.of(product, difference, Expr.call("+", BIGINT, at(rows, 1).ref(), Expr.bigint(-7)))) {
            assertThat(Expressions.compile(value, rows.columns())).isPresent();
            check(plans.extend(rows, value));
        }
        Expr square = Expr.call("*", BIGINT, at(rows, 1).ref(), at(rows, 1).ref());
        assertThatThrownBy(() -> run(plans.extend(rows, square))).hasMessageContaining("Overflow in multiplication");
        Expr narrow = new Expr.Cast(at(rows, 0).ref(), Type.decimal(5, 2), false);
        assertThatThrownBy(() -> run(plans.extend(rows, narrow))).hasMessageContaining("out of range");
    }

    @Test
    void anOpaqueQueryReadsItsTableSortedAndTwice() {
        Rel table = plans.generate(4, "(i * 3 + 2) % 4", BIGINT);
        String name = "\"" + at(table, 0).name() + "\"";
        String sql = "SELECT string_agg(" + name + ", '') || (SELECT max(" + name + ") FROM t) FROM t";
        assertThat(run(new Rel.Opaque(sql, List.of("t"), List.of(table), List.of(plans.column(VARCHAR)), false, "")))
                .containsExactly("01233");
    }

    /** Parquet would hold a HUGEINT as a DOUBLE. */
    private Rel asText(Rel rel) {
        return new Rel.Project(
                rel,
                rel.columns().stream()
                        .map(column ->
                                new Assignment(plans.column(VARCHAR), new Expr.Cast(column.ref(), VARCHAR, false)))
                        .toList());
    }

    private Rel keyed(int rows, int keys) {
        return plans.generate(
                rows, "nullif(i % " + keys + ", 3), nullif(repeat('key', i % 5 * 2), ''), i", BIGINT, VARCHAR, BIGINT);
    }

    private static Column at(Rel rel, int position) {
        return rel.columns().get(position);
    }

    private List<String> check(Rel rel) {
        List<String> rows = run(rel);
        assertThat(rows).isEqualTo(Plans.expected(rel));
        return rows;
    }

    private List<String> run(Rel rel) {
        Plans single = new Plans();
        StagePlan plan = single.stage(1, single.write("result", rel));
        List<String> rows = run(plan, AMPLE);
        assertThat(run(plan, LITTLE)).isEqualTo(rows);
        assertThat(run(plan, NONE)).isEqualTo(rows);
        return rows;
    }

    private List<String> run(StagePlan plan, MemorySplit memory) {
        Path out = folder.resolve("out-" + checks++);
        try (LocalExecution execution = new LocalExecution(folder.resolve("scratch"), 1, memory)) {
            execution.run(plan, folder, out);
        }
        return Plans.written(out, "result");
    }
}
