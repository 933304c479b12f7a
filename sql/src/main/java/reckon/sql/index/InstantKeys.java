package reckon.sql.index;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.write.SqlWriter;

/**
 * Finds keys that change with the instant of the run. The pipeline is bound at two instants, and a key's two formulas
 * are computed on made-up rows. So {@code strftime(now(), '%c')} shows, and {@code strftime(now(), '%Y-%m')} passes.
 */
public final class InstantKeys {
    /** They differ in the minute and in every digit after it, and lie in the same five minutes in every zone. */
    private static final List<Duration> TIMES_OF_DAY =
            List.of(Duration.parse("PT12H21M13.123S"), Duration.parse("PT12H22M50.986S"));

    /** The literals that one formula gives for one row, at the two instants. */
    private record Example(Expr early, Expr late) {
        boolean differs() {
            return !early.equals(late);
        }
    }

    private final Map<Column, List<Expr>> early;
    private final Map<Column, List<Expr>> late;
    private final Session session;
    private final Map<List<Column>, Optional<Example>> known = new HashMap<>();

    /** @param early as bound at the first of {@link #instantsNear}, and {@code late} at the second */
    public InstantKeys(List<Step> early, List<Step> late, Session session) {
        this.early = formulasIn(early);
        this.late = formulasIn(late);
        this.session = session;
    }

    /** Fixed times of that day, so that the verdict does not depend on when a run is submitted. */
    public static List<Instant> instantsNear(Instant admitted) {
        return Lists.map(TIMES_OF_DAY, admitted.truncatedTo(ChronoUnit.DAYS)::plus);
    }

    public void refuseIfChanging(Column earlyKey, Column lateKey) {
        if (of(earlyKey, lateKey).filter(Example::differs).isPresent()) {
            throw KeyOrigins.unsteady(earlyKey, "the instant of the run");
        }
    }

    private Optional<Example> of(Column one, Column other) {
        List<Column> pair = List.of(one, other);
        // A projection may assign a column to itself.
        if (known.putIfAbsent(pair, Optional.empty()) == null) {
            known.put(pair, ofAny(early.getOrDefault(one, List.of()), late.getOrDefault(other, List.of())));
        }
        return known.getOrDefault(pair, Optional.empty());
    }

    /** Empty if the value is the input's to decide. */
    private Optional<Example> of(Expr one, Expr other) {
        if (one instanceof Expr.Ref(Column first) && other instanceof Expr.Ref(Column second)) {
            return of(first, second);
        }
        if (one instanceof Expr.Case first && other instanceof Expr.Case second) {
            return ofAny(branchesOf(first), branchesOf(second));
        }
        if (one instanceof Expr.Literal && other instanceof Expr.Literal) {
            return Optional.of(new Example(one, other));
        }
        List<Optional<Example>> operands = ofEach(one.operands(), other.operands());
        Stream<Function<Type, Expr>> rows = operands.stream().allMatch(Optional::isPresent)
                ? Stream.of(InstantKeys::nothing)
                : operands.stream().flatMap(Optional::stream).anyMatch(Example::differs)
                        ? Stream.of(
                                type -> sample(type, "1"),
                                InstantKeys::nothing,
                                type -> sample(type, "UTC"),
                                type -> sample(type, textOf(operands)))
                        : Stream.empty();
        return operands.isEmpty()
                ? Optional.empty()
                : mostTelling(rows.map(row -> computed(one, operands, row)).toList());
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

    private Optional<Example> computed(Expr formula, List<Optional<Example>> operands, Function<Type, Expr> row) {
        Function<Function<Example, Expr>, Expr> at = instant -> {
            Iterator<Optional<Example>> values = operands.iterator();
            Expr filled = formula.mapOperands(
                    operand -> values.next().map(instant).orElseGet(() -> row.apply(operand.type())));
            return new Expr.Literal(formula.type(), session.evaluate(SqlWriter.expression(filled, 0)));
        };
        try {
            return Optional.of(new Example(at.apply(Example::early), at.apply(Example::late)));
        } catch (Refusal _) {
            // A made-up row that the formula cannot take shows nothing.
            return Optional.empty();
        }
    }

    /** A text in which a function such as {@code replace} finds what it looks for. */
    private static String textOf(List<Optional<Example>> operands) {
        return operands.stream()
                .flatMap(Optional::stream)
                .flatMap(known -> Stream.ofNullable(((Expr.Literal) known.early()).text()))
                .collect(Collectors.joining());
    }

    private static Expr nothing(Type type) {
        return new Expr.Literal(type, null);
    }

    private static Expr sample(Type type, String text) {
        return new Expr.Literal(
                type,
                switch (type.kind()) {
                    case DATE, TIME, TIMESTAMP, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS, TIMESTAMPTZ ->
                        "2001-02-03 00:00:00";
                    case INTERVAL -> "1 day";
                    case VARCHAR -> text;
                    case UUID -> "0".repeat(32);
                    default -> "1";
                });
    }

    private static List<Expr> branchesOf(Expr.Case choice) {
        return Lists.join(choice.results(), List.of(choice.otherwise()));
    }

    /** Each column has the value of one of its formulas. */
    private static Map<Column, List<Expr>> formulasIn(List<Step> steps) {
        Map<Column, List<Expr>> formulas = new HashMap<>();
        steps.stream()
                .flatMap(step -> step.body().operators())
                .flatMap(InstantKeys::assignmentsOf)
                .forEach(each -> formulas.computeIfAbsent(each.column(), _ -> new ArrayList<>())
                        .add(each.value()));
        return formulas;
    }

    private static Stream<Assignment> assignmentsOf(Rel rel) {
        return switch (rel) {
            case Rel.Read read -> read.assignments().stream();
            case Rel.Project project -> project.assignments().stream();
            case Rel.Unnest unnest ->
                unnest.lists().stream()
                        .map(list -> new Assignment(
                                list.column(),
                                Expr.call("list_extract", list.column().type(), list.value(), Expr.bigint(1))));
            case Rel.Union union ->
                union.branches().stream()
                        .flatMap(branch -> Assignment.pairs(union.columns(), branch.columns()).stream());
            case Rel.Values values ->
                values.rows().stream()
                        .flatMap(row -> IntStream.range(0, row.size())
                                .mapToObj(i -> new Assignment(values.columns().get(i), row.get(i))));
            case Rel.Aggregate aggregate -> aggregate.calls().stream().flatMap(InstantKeys::ofOneRow);
            case Rel.Window window -> window.calls().stream().flatMap(call -> ofOneRow(call.call()));
            default -> Stream.empty();
        };
    }

    private static Stream<Assignment> ofOneRow(AggregateCall call) {
        Column result = call.result();
        return call.arguments().stream()
                .limit(
                        switch (call.function()) {
                            case "count" -> 0;
                            case "arg_min",
                                    "arg_max",
                                    "min_by",
                                    "max_by",
                                    "argmin",
                                    "argmax",
                                    "arg_min_null",
                                    "arg_max_null" -> 1;
                            default -> call.arguments().size();
                        })
                .map(value -> new Assignment(result, value.castTo(result.type())));
    }
}
