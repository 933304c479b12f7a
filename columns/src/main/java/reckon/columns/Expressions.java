package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.plan.Average;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * Computes the values that need no DuckDB: {@link Operands}, {@link Arithmetic}, {@link Calendar}, {@link Texts}, predicates, CASE and coalesce. Every
 * branch is computed for every row. That cannot fail a run, since an {@link ArithmeticException} only asks for DuckDB.
 */
public final class Expressions {
    /** With more, computing each for all rows costs more than DuckDB's choosing first. */
    private static final int MAX_BRANCHES = 16;

    private static final Batch ONE_ROW = new Batch(1, List.of());

    /** @param step 0 when the values are one constant row, else 1 */
    private record Branch(Function<Batch, Vector> values, int step) {
        Piece of(Batch batch) {
            return step == 0 ? new Piece(values.apply(ONE_ROW), 1) : new Piece(values.apply(batch), batch.rows());
        }
    }

    private Expressions() {}

    /** For batches that have the layout's columns. Empty when any part of the expression is beyond it. */
    public static Optional<Function<Batch, Vector>> compile(Expr value, List<Column> layout) {
        return Operands.compile(value, layout)
                .<Function<Batch, Vector>>map(operand -> operand::apply)
                .or(() -> switch (value) {
                    case Expr.Literal _ -> Optional.empty();
                    case Expr.Template _ -> Average.in(value).flatMap(average -> average(average, layout));
                    case Expr.Case choice ->
                        choice(choice.conditions(), Lists.join(choice.results(), List.of(choice.otherwise())), layout);
                    case Expr.Call call when isChoice(call) -> coalesce(call, layout);
                    case Expr.Call call when Calendar.has(call) -> Calendar.of(call, layout);
                    case Expr _ when value.type().equals(Type.VARCHAR) -> Texts.of(value, layout);
                    default -> value.type().equals(Type.BOOLEAN) ? truth(value, layout) : Arithmetic.of(value, layout);
                });
    }

    static boolean isChoice(Expr value) {
        return value instanceof Expr.Case
                || (value instanceof Expr.Call call && call.function().equals("coalesce"));
    }

    /** The value of an expression that reads no column, as one row. Empty if only DuckDB can tell it. */
    public static Optional<Vector> constant(Expr value) {
        try {
            return value.reads().isEmpty()
                    ? compile(value, List.of()).map(values -> values.apply(ONE_ROW))
                    : Optional.empty();
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }

    private static Optional<Function<Batch, Vector>> average(Average average, List<Column> layout) {
        return compile(average.sum(), layout)
                .filter(_ -> Averages.supports(average.of())
                        && Vectors.isWide(average.sum().type())
                        && average.count().type().equals(Type.BIGINT))
                .flatMap(sums -> compile(average.count(), layout)
                        .map(counts -> batch -> Averages.of(
                                average.of(),
                                (Wides) sums.apply(batch),
                                ((Longs) counts.apply(batch)).values(),
                                batch.rows())));
    }

    private static Optional<Function<Batch, Vector>> truth(Expr predicate, List<Column> layout) {
        PredicateCompiler compiler = new PredicateCompiler(layout, true);
        return compiler.compile(predicate, true)
                .flatMap(holds -> compiler.compile(predicate, false)
                        .map(fails -> batch -> truth(
                                holds.of(batch),
                                fails.of(batch),
                                Scratch.of(batch).longs(batch.rows()),
                                batch.rows())));
    }

    private static Vector truth(byte[] holds, byte[] fails, long[] values, int rows) {
        int known = 1;
        for (int row = 0; row < rows; row++) {
            values[row] = holds[row];
        }
        for (int row = 0; row < rows; row++) {
            known &= holds[row] | fails[row];
        }
        boolean[] nulls = known == 1 ? null : new boolean[rows];
        for (int row = 0; nulls != null && row < rows; row++) {
            nulls[row] = (holds[row] | fails[row]) == 0;
        }
        return new Longs(values, nulls);
    }

    private static Optional<Function<Batch, Vector>> coalesce(Expr.Call call, List<Column> layout) {
        if (!call.type().equals(call.arguments().getLast().type())) {
            return Optional.empty();
        }
        return branches(call.arguments(), layout).map(branches -> batch -> {
            List<Piece> pieces = Lists.map(branches, branch -> branch.of(batch));
            List<byte[]> present = new ArrayList<>();
            for (int i = 0; i < pieces.size() - 1; i++) {
                Vector values = pieces.get(i).vector();
                present.add(
                        branches.get(i).step() == 0
                                ? Masks.constant(batch.rows(), !values.isNull(0))
                                : Masks.atNulls(values, false, Masks.constant(batch.rows(), true)));
            }
            return choose(present, branches, pieces, batch);
        });
    }

    /** @param results one more than the conditions */
    private static Optional<Function<Batch, Vector>> choice(
            List<Expr> conditions, List<Expr> results, List<Column> layout) {
        List<Mask> tests = conditions.stream()
                .flatMap(condition -> new PredicateCompiler(layout, true).compile(condition, true).stream())
                .toList();
        return branches(results, layout)
                .filter(_ -> tests.size() == conditions.size())
                .map(branches -> batch -> choose(
                        Lists.map(tests, test -> test.of(batch)),
                        branches,
                        Lists.map(branches, branch -> branch.of(batch)),
                        batch));
    }

    private static Optional<List<Branch>> branches(List<Expr> results, List<Column> layout) {
        Type type = results.getLast().type();
        if (results.size() > MAX_BRANCHES || !type.children().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(results.stream()
                        .filter(result -> result.type().equals(type))
                        .flatMap(result ->
                                compile(result, layout)
                                        .map(values -> new Branch(
                                                values, result.reads().isEmpty() ? 0 : 1))
                                        .stream())
                        .toList())
                .filter(branches -> branches.size() == results.size());
    }

    /** Lays the branches' values end to end, and takes for each row that of the first test that holds. */
    private static Vector choose(List<byte[]> tests, List<Branch> branches, List<Piece> pieces, Batch batch) {
        int rows = batch.rows();
        if (pieces.getLast().vector() instanceof Longs) {
            return blend(tests, branches, pieces, rows, Scratch.of(batch).longs(rows));
        }
        int all = Vectors.arrayLength(pieces.stream().mapToLong(Piece::rows).sum());
        int start = all;
        int[] positions = new int[rows];
        for (int i = tests.size(); i >= 0; i--) {
            start -= pieces.get(i).rows();
            byte[] holds = i == tests.size() ? Masks.constant(rows, true) : tests.get(i);
            point(positions, holds, start, branches.get(i).step());
        }
        Vector values = Concatenation.of(pieces);
        return values instanceof Bytes words && all < rows
                ? new Dictionary(
                        positions,
                        new Bytes(words.data(), words.offsets(), null),
                        all,
                        Vectors.gather(words.nulls(), positions, rows))
                : Vectors.gather(values, positions, rows);
    }

    /** Numbers need no positions: each branch overwrites the later ones where its test holds. */
    private static Longs blend(List<byte[]> tests, List<Branch> branches, List<Piece> pieces, int rows, long[] result) {
        boolean[] nulls = null;
        for (int i = tests.size(); i >= 0; i--) {
            Longs own = (Longs) pieces.get(i).vector();
            int step = branches.get(i).step();
            byte[] holds = i == tests.size() ? Masks.constant(rows, true) : tests.get(i);
            if (step == 0) {
                blend(holds, own.values()[0], result, rows);
            } else {
                blend(holds, own.values(), result, rows);
            }
            nulls = nulls == null && own.nulls() != null ? new boolean[rows] : nulls;
            if (nulls != null) {
                blend(holds, own.nulls(), step, nulls);
            }
        }
        return new Longs(result, Vectors.nullsIfAny(nulls));
    }

    private static void blend(byte[] holds, long value, long[] result, int rows) {
        for (int row = 0; row < rows; row++) {
            result[row] ^= (result[row] ^ value) & -holds[row];
        }
    }

    private static void blend(byte[] holds, long[] values, long[] result, int rows) {
        for (int row = 0; row < rows; row++) {
            result[row] ^= (result[row] ^ values[row]) & -holds[row];
        }
    }

    private static void blend(byte[] holds, boolean @Nullable [] own, int step, boolean[] nulls) {
        for (int row = 0; row < nulls.length; row++) {
            int isNull = own == null ? 0 : Vectors.bit(own[row * step]);
            nulls[row] = ((isNull & holds[row]) | (Vectors.bit(nulls[row]) & ~holds[row])) != 0;
        }
    }

    private static void point(int[] positions, byte[] holds, int start, int step) {
        for (int row = 0; row < positions.length; row++) {
            positions[row] ^= (positions[row] ^ (start + row * step)) & -holds[row];
        }
    }
}
