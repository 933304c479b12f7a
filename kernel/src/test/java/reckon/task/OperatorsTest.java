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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Expressions;
import reckon.operators.Window;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Average;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKey;
import reckon.plan.Rel.JoinKind;
import reckon.plan.SortKey;
import reckon.plan.StagePlan;
import reckon.plan.Statistic;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Frame;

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

    /** The unique right keys have a flag, for which a left join would keep only a few bits. */
    @ParameterizedTest
    @ValueSource(strings = {"i + 5000", "nullif(i % 7000 + 5000, 5003)", "NULL"})
    void aFullJoinEndsWithTheRightRowsThatMetNothing(String rightKey) {
        Rel left = plans.generate(9000, "nullif(i % 6000, 17), 'left ' || i", BIGINT, VARCHAR);
        for (int rows : List.of(0, 20_000)) {
            Rel right = plans.generate(rows, rightKey + ", i % 2", BIGINT, BIGINT);
            List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
            check(new Rel.Join(JoinKind.FULL, left, right, keys, Expr.Literal.TRUE, null));
        }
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

    /** The last rows' products are beyond 64 bits, so DuckDB tests their batches. */
    @ParameterizedTest
    @EnumSource(value = JoinKind.class, names = "FULL", mode = EnumSource.Mode.EXCLUDE)
    void joinsThatTestPairsBeforeTheyCopyThem(JoinKind kind) {
        Rel left = plans.generate(
                2100,
                "nullif(i % 70, 3), nullif(i % 9, 8), if(i < 2090, 1, 1::HUGEINT << 70)",
                BIGINT,
                BIGINT,
                Type.HUGEINT);
        for (int keys : List.of(1, 50)) {
            Rel right = keyed(200, keys);
            Expr sum = Expr.call(
                    "+",
                    BIGINT,
                    at(left, 1).ref(),
                    Expr.call("*", BIGINT, at(right, 0).ref(), Expr.bigint(2)));
            Expr large = Expr.call(
                    "*",
                    Type.HUGEINT,
                    at(left, 2).ref(),
                    new Expr.Cast(at(right, 2).ref(), Type.HUGEINT, false));
            Expr test = new Expr.Compare(
                    kind == JoinKind.SINGLE && keys > 1 ? Comparison.EQUAL : Comparison.LESS,
                    large,
                    new Expr.Cast(sum, Type.HUGEINT, false));
            Column mark = kind == JoinKind.MARK ? plans.column(BOOLEAN) : null;
            Rel.Join join = new Rel.Join(
                    kind,
                    left,
                    right,
                    List.of(new JoinKey(at(left, 0), at(right, 0), mark != null)),
                    mark == null ? test : new Expr.Compare(Comparison.NOT_DISTINCT, test, Expr.Literal.TRUE),
                    mark);
            assertThat(TestedJoin.suits(join)).isTrue();
            if (kind != JoinKind.SINGLE || keys > 1) {
                check(asText(join));
            } else {
                assertThatThrownBy(() -> run(join)).hasMessageContaining("More than one row");
            }
        }
    }

    /** After its first batches, a join sorts each key's rows by one of the bounds. */
    @ParameterizedTest
    @EnumSource(
            value = JoinKind.class,
            names = {"INNER", "LEFT", "ANTI"})
    void joinsOnBandsThatOverlapOrHaveNoEnd(JoinKind kind) {
        Rel left = plans.generate(7000, "i % 5, nullif(hash(i) % 900, 8)::INT - 450", BIGINT, BIGINT);
        Rel right = plans.generate(
                400,
                "i % 4, nullif(i - i % 3, 30) * 2 - 400, nullif(hash(i) % 20, 1) + if(i = 301, 500, 0)",
                BIGINT,
                BIGINT,
                BIGINT);
        Expr from = new Expr.Compare(
                Comparison.GREATER_OR_EQUAL, at(left, 1).ref(), at(right, 1).ref());
        Expr to = new Expr.Compare(
                Comparison.GREATER,
                Expr.call("+", BIGINT, at(right, 1).ref(), at(right, 2).ref()),
                at(left, 1).ref());
        List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
        for (Rel join : List.of(
                new Rel.Join(kind, left, right, keys, Expr.and(List.of(to, from)), null),
                kind == JoinKind.INNER
                        ? new Rel.Filter(new Rel.Join(kind, left, right, keys, from, null), to)
                        : new Rel.Join(JoinKind.SEMI, left, right, keys, kind == JoinKind.LEFT ? from : to, null))) {
            Plans single = new Plans();
            assertThat(run(single.stage(1, single.write("result", join)), AMPLE))
                    .isEqualTo(Plans.expected(join));
        }
    }

    @Test
    void anInWithAConditionKnowsWhatIsUnknown() {
        Rel left = plans.generate(300, "nullif(i % 70, 3), nullif(i % 9, 8)", BIGINT, BIGINT);
        Rel right = plans.generate(90, "nullif(i % 50, 45), nullif(i % 7, 6)", BIGINT, BIGINT);
        Expr less = new Expr.Compare(
                Comparison.LESS, at(left, 1).ref(), at(right, 1).ref());
        List<JoinKey> keys = List.of(new JoinKey(at(left, 0), at(right, 0), false));
        assertThat(check(new Rel.Join(JoinKind.MARK, left, right, keys, less, plans.column(BOOLEAN))))
                .anyMatch(row -> row.endsWith("true"))
                .anyMatch(row -> row.endsWith("false"))
                .anyMatch(row -> row.matches("\\d+\\|\\d\\|null"));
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
    void seriesThatAreEmptyNullOrLongerThanABatch() {
        Rel rows = plans.generate(
                40,
                "nullif(i % 7 - 2, 1), if(i = 9, 9000, nullif(i % 5 - 1, 2)), 'row ' || i",
                BIGINT,
                BIGINT,
                VARCHAR);
        for (String function : List.of("range", "generate_series")) {
            Rel lists = plans.extend(
                    rows,
                    Expr.call(
                            function,
                            Type.listOf(BIGINT),
                            at(rows, 0).ref(),
                            at(rows, 1).ref()));
            Rel.Unnest unnest = new Rel.Unnest(
                    lists,
                    List.of(new Assignment(plans.column(BIGINT), at(lists, 3).ref())));
            assertThat(Series.suits(unnest)).isTrue();
            check(Rel.Project.keep(unnest, List.of(at(unnest, 4), at(rows, 2))));
        }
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

    /** The values of {@link #measures}, as calls' arguments. */
    private List<AggregateCall> callsOn(Rel rows) {
        List<AggregateCall> calls = new ArrayList<>(List.of(AggregateCall.of(plans.column(BIGINT), "count_star")));
        for (Column value : rows.columns().subList(2, rows.columns().size())) {
            Type type = value.type();
            calls.add(AggregateCall.of(plans.column(BIGINT), "count", value.ref()));
            calls.add(AggregateCall.of(plans.column(type), "min", value.ref()));
            calls.add(AggregateCall.of(plans.column(type), "max", value.ref()));
            if (type.isExact()) {
                calls.add(AggregateCall.of(plans.column(Average.sumOf(type)), "sum", value.ref()));
                calls.add(AggregateCall.of(plans.column(DOUBLE), "avg", value.ref()));
            }
        }
        Expr filter = rows.columns().getLast().ref();
        calls.add(AggregateCall.of(plans.column(Type.HUGEINT), "count_if", filter));
        return Lists.join(
                calls,
                Lists.map(
                        calls,
                        call -> new AggregateCall(
                                plans.column(call.result().type()),
                                call.function(),
                                call.arguments(),
                                false,
                                filter,
                                List.of())));
    }

    /** A key, a sort key with peers and NULLs, and values of each kind. */
    private Rel measures(int rows, int keys, String order, Type orderType) {
        return plans.generate(
                rows,
                """
                nullif(hash(i) %% %d, 1), %s, nullif(hash(i, 1) %% 9000, 3)::INT - 4000, (hash(i, 2) >> 1)::BIGINT - (1::BIGINT << 61),
                (hash(i, 3) %% 9999)::INT * 0.01, (hash(i, 4) %% 99999999)::INT * 0.0001, (hash(i, 5)::HUGEINT - 9e18::HUGEINT) * (1 << (i %% 30)),
                ['0.0', '-0.0', 'nan', '-nan', '-inf', '-1.5', '2', '5e-324', NULL][(hash(i, 6) %% 9)::INT + 1],
                [NULL, '', 'é', 'a long text ' || i %% 90][(hash(i, 7) %% 4)::INT + 1], nullif(hash(i, 8) %% 3, 2) = 0""".formatted(keys, order),
                BIGINT,
                orderType,
                Type.INTEGER,
                BIGINT,
                Type.decimal(4, 2),
                Type.decimal(12, 4),
                Type.HUGEINT,
                DOUBLE,
                VARCHAR,
                BOOLEAN);
    }

    @Test
    void aggregatesOfEachTypeHaveDuckDbsBits() {
        Rel rows = measures(20_000, 7000, "'text ' || i % 2", VARCHAR);
        Rel.Aggregate aggregate = new Rel.Aggregate(rows, rows.columns().subList(0, 2), callsOn(rows));
        assertThat(SqlOperators.runs(aggregate)).isFalse();
        // Without memory they are DuckDB's. Outside a task it would divide a sum that is asked for as well.
        assertThat(run(asText(aggregate))).hasSizeGreaterThan(10_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ROWS   | -3 | 0  | BIGINT
            ROWS   | 2  | 40 | BIGINT
            ROWS   |    | -2 | BIGINT
            GROUPS | 0  |    | BIGINT
            GROUPS | -2 | 1  | BIGINT
            RANGE  |    | 0  | BIGINT
            RANGE  | -5 | -1 | BIGINT
            RANGE  | 1  |    | DATE
            RANGE  | -2 | 3  | TIMESTAMP
            """)
    void windowsOverFrames(WindowCall.Unit unit, Integer from, Integer to, Type.Kind key) {
        String order = key == Type.Kind.BIGINT
                ? "nullif(hash(i, 9) % 60, 0)"
                : "[NULL, 'infinity'::DATE, '-infinity'::DATE, DATE '2027-01-01' + (i % 40)::INT][least(i % 23 + 1, 4)]";
        Rel rows = measures(500, 6, order, Type.of(key));
        Frame frame = new Frame(
                unit,
                bound(from, BoundKind.UNBOUNDED_PRECEDING, key),
                bound(to, BoundKind.UNBOUNDED_FOLLOWING, key),
                WindowCall.Exclusion.NO_OTHERS);
        List<WindowCall> calls = new ArrayList<>(Lists.map(callsOn(rows), call -> new WindowCall(call, frame, false)));
        Expr text = at(rows, 8).ref();
        for (Expr value : List.of(text, at(rows, 7).ref())) {
            calls.add(new WindowCall(
                    new AggregateCall(
                            plans.column(BIGINT), "count", List.of(value), true, Expr.Literal.TRUE, List.of()),
                    frame,
                    false));
        }
        for (boolean ignoresNulls : List.of(false, true)) {
            Stream.of(
                            AggregateCall.of(plans.column(VARCHAR), "first_value", text),
                            AggregateCall.of(plans.column(VARCHAR), "last_value", text),
                            AggregateCall.of(plans.column(VARCHAR), "nth_value", text, Expr.bigint(3)))
                    .forEach(call -> calls.add(new WindowCall(call, frame, ignoresNulls)));
            Stream.of(
                            AggregateCall.of(plans.column(VARCHAR), "lag", text),
                            AggregateCall.of(
                                    plans.column(VARCHAR),
                                    "lead",
                                    text,
                                    Expr.bigint(2),
                                    new Expr.Literal(VARCHAR, "none")))
                    .forEach(call -> calls.add(new WindowCall(call, Frame.DEFAULT, ignoresNulls)));
        }
        for (SortKey by :
                List.of(SortKey.ascending(at(rows, 1)), new SortKey(at(rows, 1), true, key != Type.Kind.DATE))) {
            Rel.Window window = new Rel.Window(rows, List.of(at(rows, 0)), List.of(by), List.of(at(rows, 3)), calls);
            assertThat(Window.supports(window)).isTrue();
            Rel texts = asText(window);
            Plans single = new Plans();
            assertThat(run(single.stage(1, single.write("result", texts)), AMPLE))
                    .isEqualTo(Plans.expected(texts));
        }
    }

    private static Bound bound(Integer offset, BoundKind unbounded, Type.Kind key) {
        if (offset == null || offset == 0) {
            return new Bound(offset == null ? unbounded : BoundKind.CURRENT_ROW, null);
        }
        Expr size = switch (key) {
            case DATE -> new Expr.Literal(Type.INTEGER, "" + Math.abs(offset));
            case TIMESTAMP -> new Expr.Literal(Type.of(Type.Kind.INTERVAL), Math.abs(offset) + " days 24:00:00");
            default -> Expr.bigint(Math.abs(offset));
        };
        return new Bound(offset < 0 ? BoundKind.PRECEDING : BoundKind.FOLLOWING, size);
    }

    /** With little memory its rows are some twenty runs, and the calls' arguments just fit. */
    @Test
    void aWindowOverOneLargePartitionIsSortedInRuns() {
        Rel rows =
                plans.generate(9000, "nullif(hash(i) % 700, 5), i, repeat(md5(i::TEXT), 20)", BIGINT, BIGINT, VARCHAR);
        List<WindowCall> calls = List.of(
                WindowCall.of(plans.column(BIGINT), "rank"),
                WindowCall.of(plans.column(BIGINT), "lag", at(rows, 1).ref()),
                WindowCall.of(plans.column(BIGINT), "min", at(rows, 1).ref()));
        check(new Rel.Window(
                rows, List.of(), List.of(new SortKey(at(rows, 0), true, false)), List.of(at(rows, 2)), calls));
    }

    /** Without memory, DuckDB computes them with the same states. */
    @Test
    void exactStatisticsHaveTheSameBitsInJavaInDuckDbAndInParts() {
        Rel rows = plans.generate(
                3000,
                "i % 3, i, nullif(hash(i) % 900, 7) * pow(-10, i % 37 - 20), i % 700",
                BIGINT,
                BIGINT,
                DOUBLE,
                BIGINT);
        List<Column> keys = List.of(at(rows, 0));
        for (String function : List.of("sum", "stddev", "kurtosis")) {
            AggregateCall call =
                    AggregateCall.of(plans.column(DOUBLE), function, at(rows, 2).ref());
            Frame frame = new Frame(
                    WindowCall.Unit.ROWS,
                    new Bound(BoundKind.PRECEDING, Expr.bigint(600)),
                    new Bound(BoundKind.FOLLOWING, Expr.bigint(2)),
                    WindowCall.Exclusion.NO_OTHERS);
            assertThat(run(new Rel.Window(
                            rows,
                            keys,
                            List.of(SortKey.ascending(at(rows, 1))),
                            List.of(),
                            List.of(new WindowCall(call, frame, false)))))
                    .hasSize(3000);

            Statistic statistic = Statistic.of(call).orElseThrow();
            AggregateCall part = AggregateCall.of(
                    plans.column(Type.BLOB),
                    new Statistic.Exact(statistic, Statistic.Step.PART).function(),
                    at(rows, 2).ref());
            AggregateCall merged = AggregateCall.of(
                    call.result(),
                    new Statistic.Exact(statistic, Statistic.Step.MERGED).function(),
                    part.result().ref());
            Rel parts = new Rel.Aggregate(rows, List.of(at(rows, 0), at(rows, 3)), List.of(part));
            assertThat(run(new Rel.Aggregate(parts, keys, List.of(merged))))
                    .isEqualTo(run(new Rel.Aggregate(rows, keys, List.of(Statistic.exactly(call)))));
        }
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
