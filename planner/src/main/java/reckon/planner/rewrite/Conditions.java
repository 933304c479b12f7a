package reckon.planner.rewrite;

import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.OFFSET_SECONDS;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.night.Choice.Condition;

/**
 * The comparisons of a source's columns with constants that its rows must pass to be numbered. One that is left out here
 * only makes two runs harder to tell apart.
 */
public final class Conditions {
    /** The ledger keeps them for good. */
    private static final int MOST_WAYS = 8;

    private static final int MOST_VALUES = 64;
    private static final int LONGEST_VALUE = 64;

    private static final DateTimeFormatter TIME = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .optionalStart()
            .appendOffset("+HH:mm", "+00")
            .optionalEnd()
            .optionalEnd()
            .parseDefaulting(HOUR_OF_DAY, 0)
            .parseDefaulting(OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT);

    private record Test(Column column, Comparison comparison, List<String> values, boolean unseen) {}

    private final Predicate<Expr> isSeen;
    /** For each reader of a step that leads to numbers, the tests above it. */
    private final Map<String, List<List<Test>>> byStep = new HashMap<>();

    private final Map<Integer, List<List<Condition>>> bySource = new HashMap<>();

    /** @param isSeen whether the samples may have only rows that pass this term of a filter */
    public Conditions(Pipeline rewritten, Predicate<Expr> isSeen) {
        this.isSeen = isSeen;
        for (Pipeline.Step step : rewritten.steps().reversed()) {
            List<List<Test>> ways = byStep.getOrDefault(step.name(), List.of()).stream()
                    .distinct()
                    .toList();
            (ways.size() > MOST_WAYS ? List.of(List.<Test>of()) : ways).forEach(tests -> visit(step.body(), tests));
            step.body().operators().forEach(rel -> {
                if (rel instanceof Rel.Numbering numbering) {
                    visit(numbering.input(), List.of());
                }
            });
        }
    }

    /** Those of each way from one of the sources to a numbering, or no way if one has none. */
    public List<List<Condition>> of(List<Integer> sources) {
        List<List<Condition>> ways = sources.stream()
                .flatMap(source -> bySource.getOrDefault(source, List.of()).stream())
                .distinct()
                .toList();
        return ways.size() > MOST_WAYS || ways.contains(List.of()) ? List.of() : ways;
    }

    private void visit(Rel rel, List<Test> above) {
        switch (rel) {
            case Rel.Scan scan ->
                bySource.computeIfAbsent(scan.source(), _ -> new ArrayList<>()).add(conditionsOn(scan, above));
            case Rel.Read read ->
                byStep.computeIfAbsent(read.step(), _ -> new ArrayList<>()).add(below(read.assignments(), above));
            case Rel.Project project -> visit(project.input(), below(project.assignments(), above));
            case Rel.Union union ->
                union.branches().forEach(branch -> visit(branch, below(Rels.assignments(union, branch), above)));
            case Rel.Filter filter ->
                visit(
                        filter.input(),
                        Stream.concat(
                                        above.stream(),
                                        filter.predicate().conjuncts().stream().flatMap(this::testsIn))
                                .toList());
            case Rel.Sieve sieve -> visit(sieve.input(), above);
            default -> RowSources.inputsOf(rel).forEach(input -> visit(input, above));
        }
    }

    private static List<Condition> conditionsOn(Rel.Scan scan, List<Test> tests) {
        return tests.stream()
                .filter(test -> scan.columns().contains(test.column))
                .map(test -> new Condition(
                        test.column.name().toLowerCase(Locale.ROOT) + " "
                                + test.column.type().sql(),
                        test.comparison,
                        test.values,
                        isNumeric(test.column),
                        test.unseen))
                .distinct()
                .limit(MOST_VALUES)
                .toList();
    }

    private static List<Test> below(List<Assignment> assignments, List<Test> tests) {
        List<Test> renamed = new ArrayList<>();
        for (Assignment assignment : assignments) {
            if (assignment.value() instanceof Expr.Ref(Column origin)
                    && origin.type().equals(assignment.column().type())) {
                tests.stream()
                        .filter(test -> test.column.equals(assignment.column()))
                        .forEach(test -> renamed.add(new Test(origin, test.comparison, test.values, test.unseen)));
            }
        }
        return renamed;
    }

    private Stream<Test> testsIn(Expr term) {
        boolean unseen = !isSeen.test(term);
        return switch (term) {
            case Expr.Compare(Comparison comparison, Expr.Ref(Column column), Expr value) ->
                test(column, comparison, List.of(value), unseen);
            case Expr.In(Expr.Ref(Column column), List<Expr> values) -> test(column, Comparison.EQUAL, values, unseen);
            case Expr.Not(Expr.In(Expr.Ref(Column column), List<Expr> values)) ->
                values.stream().flatMap(value -> test(column, Comparison.NOT_EQUAL, List.of(value), unseen));
            case Expr.Not(Expr.Compare(Comparison comparison, Expr.Ref(Column column), Expr value))
            when comparison == Comparison.EQUAL -> test(column, Comparison.NOT_EQUAL, List.of(value), unseen);
            case Expr.Ref(Column column) -> test(column, Comparison.EQUAL, List.of(Expr.Literal.TRUE), unseen);
            case Expr.Not(Expr.Ref(Column column)) ->
                test(column, Comparison.EQUAL, List.of(Expr.Literal.FALSE), unseen);
            default -> Stream.empty();
        };
    }

    private static Stream<Test> test(Column column, Comparison comparison, List<Expr> constants, boolean unseen) {
        List<Optional<String>> values = Lists.map(constants, constant -> valueOf(column, constant));
        return values.isEmpty() || values.size() > MOST_VALUES || values.contains(Optional.empty())
                ? Stream.empty()
                : Stream.of(new Test(column, comparison, Lists.map(values, Optional::orElseThrow), unseen));
    }

    /** A number, the seconds of a time, or a text that Java orders as SQL does. */
    private static Optional<String> valueOf(Column column, Expr constant) {
        String text = constant instanceof Expr.Literal literal ? literal.text() : null;
        if (text == null || text.length() > LONGEST_VALUE) {
            return Optional.empty();
        }
        try {
            return switch (column.type().kind()) {
                case VARCHAR ->
                    Optional.of(text).filter(_ -> text.chars().allMatch(unit -> unit < Character.MIN_SURROGATE));
                case BOOLEAN -> Optional.of(text).filter(List.of("true", "false")::contains);
                case DATE, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ -> {
                    Instant time = OffsetDateTime.parse(text, TIME).toInstant();
                    yield Optional.of(BigDecimal.valueOf(time.getNano(), 9)
                            .add(BigDecimal.valueOf(time.getEpochSecond()))
                            .toString());
                }
                default ->
                    Optional.of(text)
                            .filter(_ ->
                                    column.type().isExact() || column.type().isFloatingPoint())
                            .map(number -> new BigDecimal(number).toString());
            };
        } catch (DateTimeParseException | NumberFormatException infinite) {
            return Optional.empty();
        }
    }

    private static boolean isNumeric(Column column) {
        return !column.type().equals(Type.VARCHAR) && !column.type().equals(Type.BOOLEAN);
    }
}
