package reckon.columns;

import java.util.List;
import java.util.Optional;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Type;

/**
 * Turns a predicate into a {@link Mask}. A mask asks either "is it true?" or "is it false?", and NULL answers no to
 * both. So NOT only changes the question, and three-valued logic needs no third value.
 */
final class PredicateCompiler {
    /** Up to this many candidates of an IN are compared in turn, and more are hashed. */
    private static final int MAX_COMPARED_CANDIDATES = 4;

    private final List<Column> layout;

    private final boolean computes;

    /** @param computes whether it also compares {@link Expressions}, whose masks can throw {@link ArithmeticException} */
    PredicateCompiler(List<Column> layout, boolean computes) {
        this.layout = layout;
        this.computes = computes;
    }

    Optional<Mask> compile(Expr predicate, boolean wanted) {
        List<Column> reads = List.copyOf(predicate.reads());
        if (reads.size() == 1 && reads.getFirst().type().kind() == Type.Kind.VARCHAR) {
            int position = Batches.positions(reads, layout)[0];
            return new PredicateCompiler(reads, computes)
                    .byRow(predicate, wanted)
                    .map(test -> new WordMask(position, test));
        }
        return byRow(predicate, wanted);
    }

    private Optional<Mask> byRow(Expr predicate, boolean wanted) {
        return switch (predicate) {
            case Expr.Not not -> compile(not.input(), !wanted);
            case Expr.And and -> combine(and.terms(), wanted, wanted);
            case Expr.Or or -> combine(or.terms(), wanted, !wanted);
            case Expr.Compare compare -> compare(compare, wanted);
            case Expr.In in -> in.nestsIn() ? Optional.empty() : in(in, wanted);
            case Expr.Call call -> match(call, wanted);
            case Expr.IsNull test -> isNull(test.input(), wanted);
            case Expr.Ref _, Expr.Literal _, Expr.Cast _ ->
                compare(new Expr.Compare(Comparison.EQUAL, predicate, Expr.Literal.TRUE), wanted);
            case Expr.Case _, Expr.Template _, Expr.TaskIndex _ -> Optional.empty();
        };
    }

    private Optional<Mask> combine(List<Expr> terms, boolean wanted, boolean needsAll) {
        List<Mask> masks =
                terms.stream().flatMap(term -> compile(term, wanted).stream()).toList();
        if (masks.size() < terms.size()) {
            return Optional.empty();
        }
        return Optional.of(needsAll ? batch -> Masks.all(masks, batch) : batch -> Masks.any(masks, batch));
    }

    /** A constant is read before there is a batch, so it must not throw. A truth value would lead back here. */
    private Optional<Operands.Operand> operand(Expr value) {
        return computes && !value.reads().isEmpty() && !value.type().equals(Type.BOOLEAN)
                ? Expressions.compile(value, layout).map(values -> values::apply)
                : Operands.compile(value, layout);
    }

    private Optional<Mask> isNull(Expr input, boolean wanted) {
        return operand(input)
                .map(operand ->
                        batch -> Masks.atNulls(operand.apply(batch), wanted, Masks.constant(batch.rows(), !wanted)));
    }

    private Optional<Mask> compare(Expr.Compare compare, boolean wanted) {
        Type type = compare.left().type();
        // Whether a NULL inside a list or struct makes a comparison NULL is left to DuckDB.
        if (!type.equals(compare.right().type()) || !type.children().isEmpty()) {
            return Optional.empty();
        }
        int outcomes = Masks.outcomes(compare.comparison()) ^ (wanted ? 0 : 0b111);
        boolean nullIsValue =
                compare.comparison() == Comparison.DISTINCT || compare.comparison() == Comparison.NOT_DISTINCT;
        if (nullIsValue
                && (compare.right().equals(Expr.Literal.TRUE) || compare.right().equals(Expr.Literal.FALSE))) {
            // IS TRUE and IS FALSE are the two questions of a mask, so their operand may be any predicate.
            boolean same = (compare.comparison() == Comparison.NOT_DISTINCT) == wanted;
            return compile(compare.left(), compare.right().equals(Expr.Literal.TRUE))
                    .map(test -> batch -> Masks.wanting(same, test.of(batch)));
        }
        return side(compare.left())
                .flatMap(left -> side(compare.right()).map(right -> new Compared(outcomes, nullIsValue, left, right)));
    }

    private Optional<Side> side(Expr value) {
        return operand(value).map(operand -> {
            if (value.reads().isEmpty()) {
                Vector constant = Canonical.of(value.type(), operand.apply(new Batch(1, List.of())), 1);
                return new Side(_ -> constant, 0);
            }
            return new Side(batch -> Canonical.of(value.type(), operand.apply(batch), batch.rows()), 1);
        });
    }

    private Optional<Mask> in(Expr.In in, boolean wanted) {
        Type type = in.input().type();
        List<Batch> constants = in.candidates().stream()
                .filter(candidate ->
                        candidate.type().equals(type) && candidate.reads().isEmpty())
                .flatMap(candidate -> side(candidate).stream())
                .map(side -> new Batch(1, List.of(side.values().apply(new Batch(1, List.of())))))
                .filter(constant -> !constant.vector(0).isNull(0))
                .toList();
        if (constants.size() < in.candidates().size()
                || constants.size() <= MAX_COMPARED_CANDIDATES
                || in.reads().isEmpty()) {
            return combine(equalities(in), wanted, !wanted);
        }
        KeyTable table = new KeyTable(Batches.concatenate(constants));
        return side(in.input()).map(side -> batch -> {
            Vector values = side.values().apply(batch);
            byte[] found = Masks.found(table.find(new Batch(batch.rows(), List.of(values))));
            return Masks.atNulls(values, false, Masks.wanting(wanted, found));
        });
    }

    static List<Expr> equalities(Expr.In in) {
        return in.candidates().stream()
                .<Expr>map(candidate -> new Expr.Compare(Comparison.EQUAL, in.input(), candidate))
                .toList();
    }

    private Optional<Mask> match(Expr.Call call, boolean wanted) {
        List<Expr> arguments = call.arguments();
        if (arguments.size() != 2
                || !arguments.stream().allMatch(argument -> argument.type().equals(Type.VARCHAR))
                || !(arguments.getLast() instanceof Expr.Literal(Type _, String text))
                || text == null) {
            return Optional.empty();
        }
        Expr input = arguments.getFirst();
        return switch (call.function()) {
            case "prefix", "starts_with", "^@" -> holding(input, List.of(text, ""), wanted);
            case "suffix", "ends_with" -> holding(input, List.of("", text), wanted);
            case "contains" -> holding(input, List.of("", text, ""), wanted);
            case "~~" -> like(input, text, wanted);
            case "!~~" -> like(input, text, !wanted);
            default -> Optional.empty();
        };
    }

    private Optional<Mask> like(Expr input, String pattern, boolean wanted) {
        if (pattern.contains("_") || pattern.contains("\\")) {
            return Optional.empty();
        }
        List<String> parts = List.of(pattern.split("%", -1));
        return parts.size() == 1
                ? compare(new Expr.Compare(Comparison.EQUAL, input, new Expr.Literal(Type.VARCHAR, pattern)), wanted)
                : holding(input, parts, wanted);
    }

    private Optional<Mask> holding(Expr input, List<String> parts, boolean wanted) {
        TextPattern pattern = new TextPattern(parts);
        return Operands.compile(input, layout).map(operand -> batch -> {
            Vector.Bytes strings = Vectors.plain(operand.apply(batch), batch.rows());
            return Masks.atNulls(strings, false, Masks.wanting(wanted, pattern.matches(strings, batch.rows())));
        });
    }

    /** @param step 0 when the values are one constant row, else 1 */
    private record Side(Operands.Operand values, int step) {}

    private record Compared(int outcomes, boolean nullIsValue, Side left, Side right) implements Mask {
        @Override
        public byte[] of(Batch batch) {
            Vector first = left.values().apply(batch);
            Vector second = right.values().apply(batch);
            int rows = batch.rows();
            if (nullIsValue) {
                return Masks.compare(outcomes, first, left.step(), second, right.step(), rows);
            }
            if ((left.step() == 0 && first.isNull(0)) || (right.step() == 0 && second.isNull(0))) {
                return new byte[rows];
            }
            byte[] mask = left.step() > right.step() && first instanceof Longs longs
                    ? Masks.compare(outcomes, longs, ((Longs) second).values()[0], rows)
                    : Masks.compare(
                            outcomes, blindToNulls(first), left.step(), blindToNulls(second), right.step(), rows);
            return dropNulls(left, first, dropNulls(right, second, mask));
        }

        /** Numbers then take the quick loop. The outcomes at NULLs are dropped afterwards. */
        private static Vector blindToNulls(Vector values) {
            return switch (values) {
                case Longs longs -> new Longs(longs.values(), null);
                case Vector.Wides wides -> new Vector.Wides(wides.low(), wides.high(), null);
                default -> values;
            };
        }

        private static byte[] dropNulls(Side side, Vector values, byte[] mask) {
            return side.step() == 0 ? mask : Masks.atNulls(values, false, mask);
        }
    }
}
