package reckon.sql.index;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.script.Definition;
import reckon.sql.write.SqlWriter;

/**
 * Finds keys that change with the instant of the run. The pipeline is bound at several instants, and a key's formulas
 * are computed on made-up rows. So {@code strftime(now(), '%c')} shows, and {@code strftime(now(), '%Y-%m')} passes.
 */
public final class InstantKeys {
    /**
     * The first two differ in the minute and in every digit after it, and the last has the other end of a minute. All
     * lie in the same five minutes in every zone.
     */
    private static final List<Duration> TIMES_OF_DAY =
            Lists.map(List.of("PT12H21M0.123S", "PT12H22M37.986S", "PT12H22M59.4S"), Duration::parse);

    /** The constants that one formula gives for one row, at the two instants. */
    private record Example(Expr early, Expr late) {
        boolean differs() {
            return !early.equals(late);
        }
    }

    private final Formulas early;
    private final Formulas late;
    private final Session session;
    private final Map<List<Integer>, Optional<Example>> known = new HashMap<>();

    private InstantKeys(Formulas early, Formulas late, Session session) {
        this.early = early;
        this.late = late;
        this.session = session;
    }

    /** Fixed times of that day, so that the verdict does not depend on when a run is submitted. */
    public static List<Instant> instantsNear(Instant admitted) {
        return Lists.map(TIMES_OF_DAY, admitted.truncatedTo(ChronoUnit.DAYS)::plus);
    }

    /** @param bound the pipeline at each of {@link #instantsNear} */
    public static void refuseIfChanging(Definition index, List<Lineage> bound, Session session) {
        String table = IndexStatement.tableOf(index);
        Lineage first = bound.getFirst();
        for (Lineage later : bound.subList(1, bound.size())) {
            InstantKeys check = new InstantKeys(first.formulas(), later.formulas(), session);
            for (String key : index.columns()) {
                if (anyDiffers(List.of(check.of(first.valueOf(table, key), later.valueOf(table, key))))) {
                    throw KeyOrigins.unsteady(key, "the instant of the run");
                }
            }
        }
    }

    private Optional<Example> of(int one, int other) {
        List<Integer> pair = List.of(one, other);
        // A recursive CTE computes a value from itself.
        if (known.putIfAbsent(pair, Optional.empty()) == null) {
            known.put(pair, ofAny(early.of(one), late.of(other)));
        }
        return known.getOrDefault(pair, Optional.empty());
    }

    /** Empty if the value is the input's to decide. */
    private Optional<Example> of(Expr one, Expr other) {
        if (one instanceof Expr.Literal && other instanceof Expr.Literal) {
            return Optional.of(new Example(one, other));
        }
        if (!formOf(one).equals(formOf(other))) {
            return chosenByTheClock(one.type());
        }
        if (one instanceof Expr.Ref(Column first) && other instanceof Expr.Ref(Column second)) {
            return of(first.id(), second.id());
        }
        List<Optional<Example>> operands = ofEach(one.operands(), other.operands());
        if (one instanceof Expr.Case choice) {
            int conditions = choice.conditions().size();
            List<Optional<Example>> branches = operands.subList(conditions, operands.size());
            if (!anyDiffers(operands.subList(0, conditions))) {
                return mostTelling(branches);
            }
            if (branches.contains(Optional.<Example>empty())) {
                return chosenByTheClock(one.type());
            }
        }
        boolean inLambda = one instanceof Expr.Template first
                && other instanceof Expr.Template second
                && !first.parts().equals(second.parts());
        Stream<Function<Type, Expr>> rows = operands.stream().allMatch(Optional::isPresent)
                ? Stream.of(InstantKeys::nothing)
                : inLambda || anyDiffers(operands)
                        ? Stream.of(
                                type -> sample(type, "1"),
                                InstantKeys::nothing,
                                type -> sample(type, "UTC"),
                                type -> sample(type, textOf(operands)))
                        : Stream.empty();
        return operands.isEmpty()
                ? Optional.empty()
                : mostTelling(
                        rows.map(row -> computed(one, other, operands, row)).toList());
    }

    /** Equal at all instants, unless a condition on the clock was settled in binding and has left another branch. */
    private static Object formOf(Expr formula) {
        return switch (formula) {
            case Expr.Ref ref -> ref.column().name();
            case Expr.Template template -> Lists.map(template.arguments(), Expr::type);
            default -> formula.mapOperands(operand -> nothing(operand.type()));
        };
    }

    private static Optional<Example> chosenByTheClock(Type type) {
        return Optional.of(new Example(sample(type, "1"), nothing(type)));
    }

    private static boolean anyDiffers(List<Optional<Example>> examples) {
        return examples.stream().flatMap(Optional::stream).anyMatch(Example::differs);
    }

    private Optional<Example> ofAny(List<Expr> some, List<Expr> others) {
        return mostTelling(ofEach(some, others));
    }

    private List<Optional<Example>> ofEach(List<Expr> some, List<Expr> others) {
        return IntStream.range(0, some.size() == others.size() ? some.size() : 0)
                .mapToObj(i -> of(some.get(i), others.get(i)))
                .toList();
    }

    /** One that differs, or else the value that all have. */
    private static Optional<Example> mostTelling(List<Optional<Example>> examples) {
        return examples.stream()
                .flatMap(Optional::stream)
                .filter(Example::differs)
                .findFirst()
                .or(() -> Lists.distinct(examples).size() == 1 ? examples.getFirst() : Optional.empty());
    }

    private Optional<Example> computed(
            Expr one, Expr other, List<Optional<Example>> operands, Function<Type, Expr> row) {
        BiFunction<Expr, Function<Example, Expr>, Expr> at = (formula, instant) -> {
            Iterator<Optional<Example>> values = operands.iterator();
            Expr filled = formula.mapOperands(
                    operand -> values.next().map(instant).orElseGet(() -> row.apply(operand.type())));
            return new Expr.Literal(formula.type(), session.evaluate(SqlWriter.expression(filled, 0)));
        };
        try {
            return Optional.of(new Example(at.apply(one, Example::early), at.apply(other, Example::late)));
        } catch (Refusal _) {
            // A made-up row that the formula cannot take shows nothing.
            return Optional.empty();
        }
    }

    /** A text in which a function such as {@code replace} finds what it looks for. */
    private static String textOf(List<Optional<Example>> operands) {
        return operands.stream()
                .flatMap(Optional::stream)
                .flatMap(known -> Stream.ofNullable(known.early() instanceof Expr.Literal value ? value.text() : null))
                .collect(Collectors.joining());
    }

    private static Expr nothing(Type type) {
        return new Expr.Literal(type, null);
    }

    private static Expr sample(Type type, String text) {
        List<Expr> parts = Lists.map(type.children(), child -> sample(child, text));
        return switch (type.kind()) {
            // Two elements, or list_reduce would not call its lambda.
            case LIST -> Expr.call("repeat", type, new Expr.Call("list_value", parts, type, false), Expr.bigint(2));
            case STRUCT -> new Expr.Call("row", parts, type, false);
            case DATE, TIME, TIMESTAMP, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS, TIMESTAMPTZ ->
                new Expr.Literal(type, "2001-02-03 00:00:00");
            case INTERVAL -> new Expr.Literal(type, "1 day");
            case VARCHAR -> new Expr.Literal(type, text);
            case UUID -> new Expr.Literal(type, "0".repeat(32));
            default -> new Expr.Literal(type, "1");
        };
    }
}
