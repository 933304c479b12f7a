package reckon.input.catalog;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.csv.TextReason;
import reckon.input.text.Notation;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.sql.bind.OrderedTexts;

/**
 * Refuses a pipeline that orders numbers or dates which were detected as text, where 9 is more than 10, or looks for
 * 2027-01-04 among texts such as 04.01.27. Whatever else takes them for values fails to bind, and a pipeline that casts
 * them itself is right. Likewise refuses one that groups or matches by codes which were detected as numbers.
 */
final class TextOrders {
    private static final Set<String> BY_FIRST_ARGUMENT = Set.of("min", "max", "median", "quantile", "quantile_disc");
    private static final Pattern PASSING_ON = Pattern.compile(
            "coalesce|nullif|[lr]?trim|(regexp_)?replace|translate|lower|upper|[lu]case|strip_accents|(list|array|struct)_extract(_at)?"
                    + "|row|struct_pack|list_value|unpivot_list"
                    + "|list|array_agg|any_value|first|last|(first|last|nth)_value|lag|lead|mode|arg_?m(in|ax).*|m(in|ax)_by");
    private static final Pattern SORTING = Pattern.compile("least|greatest|(list|array)_(reverse_)?sort");

    enum Doubt {
        /** It is text, and holds numbers or dates. */
        NUMBERS,
        /** The same, and they are not written as SQL writes their values. */
        OTHER_SPELLING,
        /** It is text that sorts rightly, as t and f do. Only its notations matter. */
        NOTATION,
        /** It is a number, and may hold codes such as 1.1 and 1.10. */
        CODES
    }

    record Reason(String sentence, Doubt doubt, List<Notation> notations) {
        Reason(String sentence, Doubt doubt) {
            this(sentence, doubt, List.of());
        }

        Reason withNotations(List<Notation> others) {
            return others.equals(notations) ? this : new Reason(sentence, doubt, Lists.distinct(others));
        }

        /** For a column that also has the other's values. */
        Reason beside(Reason other) {
            return notations.isEmpty() ? this : withNotations(Lists.join(notations, other.notations));
        }

        boolean sortsWrongly() {
            return doubt == Doubt.NUMBERS || doubt == Doubt.OTHER_SPELLING;
        }
    }

    private final Map<String, Map<Column, Reason>> byStep = new HashMap<>();
    private final BiFunction<Integer, String, Optional<Reason>> reasons;
    /** The columns of the current step that hold such numbers, and what to say of them. */
    private Map<Column, Reason> held = Map.of();

    private final Map<Reason, Pipeline.Step> castDates = new LinkedHashMap<>();
    private final Set<String> parsedDates = new HashSet<>();
    private final ConstantColumns constants = new ConstantColumns();
    private BiConsumer<Reason, String> met = (_, _) -> {};

    private final Set<Reason> mingled = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Reason> matchedOpenly = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Reason> inWholeStatements = Collections.newSetFromMap(new IdentityHashMap<>());

    /** @param reasons by a source's index and a column's name, why it is text though it holds numbers */
    TextOrders(BiFunction<Integer, String, Optional<Reason>> reasons) {
        this.reasons = reasons;
    }

    /** Whether the values of a source's column reach a statement that runs whole. */
    static boolean reachesWholeStatement(Pipeline pipeline, int source, String column) {
        TextOrders uses = new TextOrders((index, name) ->
                Optional.of(new Reason(name, Doubt.CODES)).filter(_ -> index == source && name.equals(column)));
        uses.walk(pipeline, (_, _) -> {});
        return !uses.inWholeStatements.isEmpty();
    }

    void refuseIn(Pipeline pipeline) {
        walk(pipeline, (reason, what) -> {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    what + ". " + reason.sentence + " If text is meant, declare it as VARCHAR.");
        });
    }

    /** @param met is told of each reason that matters, and of what a statement would do */
    void walk(Pipeline pipeline, BiConsumer<Reason, String> met) {
        this.met = met;
        for (Pipeline.Step step : pipeline.steps()) {
            held = new HashMap<>();
            byStep.put(step.name(), held);
            for (Rel rel : step.body().operators().toList().reversed()) {
                follow(rel);
                besideOthers(rel).flatMap(this::reasonsOf).forEach(mingled::add);
                matched(rel).flatMap(this::reasonsOf).forEach(matchedOpenly::add);
                if (rel instanceof Rel.Opaque opaque) {
                    heldBy(opaque).map(held::get).forEach(inWholeStatements::add);
                }
                refuse(
                        ordered(rel).flatMap(this::reasonsOf).filter(Reason::sortsWrongly),
                        step,
                        "order numbers or dates as text, where 9 is more than 10");
                refuse(
                        formulas(rel)
                                .filter(TextOrders::looksForAValue)
                                .flatMap(test -> test.operands().stream())
                                .flatMap(this::reasonsOf)
                                .filter(reason -> reason.doubt == Doubt.OTHER_SPELLING),
                        step,
                        "compare a value with texts that spell it in another way");
                refuseMismatches(rel, step);
                refuse(
                        matched(rel).flatMap(this::reasonsOf).filter(reason -> reason.doubt == Doubt.CODES),
                        step,
                        "take two codes for one number");
            }
        }
        // A pipeline that also tries a format has thought of them.
        castDates.forEach((reason, step) -> refuse(
                Stream.of(reason).filter(_ -> !parsedDates.contains(reason.sentence)),
                step,
                "cast dates in a spelling that no cast reads"));
    }

    private void refuseMismatches(Rel rel, Pipeline.Step step) {
        if (held.values().stream().allMatch(reason -> reason.notations.isEmpty())) {
            return;
        }
        Stream<? extends Expr> keys = switch (rel) {
            case Rel.Join join -> join.keys().stream().map(Rel.JoinKey::equality);
            case Rel.Opaque whole when heldBy(whole).findAny().isPresent() -> OrderedTexts.formulasIn(whole).stream();
            default -> Stream.empty();
        };
        Mismatches found = new Mismatches(
                Stream.concat(keys, formulas(rel)).map(constants::putInto).toList(), this::reasonsOf);
        refuse(
                Stream.concat(found.withConstants(), found.withOtherColumns()),
                step,
                "compare a value with texts that spell it in another way");
        refuse(
                grouped(rel).flatMap(this::reasonsOf).filter(reason -> Mismatches.differ(reason.notations.stream())),
                step,
                "take two spellings of one value for two values");
        found.withCasts().forEach(reason -> castDates.putIfAbsent(reason, step));
        found.parsed().forEach(reason -> parsedDates.add(reason.sentence));
    }

    /** After a walk, whether that column's values may meet others than its own. */
    boolean meetsOtherValues(Reason reason) {
        return mingled.contains(reason) || (matchedOpenly.contains(reason) && inWholeStatements.contains(reason));
    }

    /** The values that are compared with others, or put in one column with them. */
    private Stream<? extends Expr> besideOthers(Rel rel) {
        Stream<? extends Expr> own = switch (rel) {
            case Rel.Join join ->
                join.keys().stream()
                        .flatMap(key -> Stream.of(key.left().ref(), key.right().ref()));
            case Rel.Union union ->
                union.branches().stream()
                        .flatMap(branch -> branch.columns().stream())
                        .map(Column::ref);
            case Rel.Project project ->
                project.assignments().stream().map(Assignment::value).filter(value -> !(value instanceof Expr.Ref));
            case Rel.Unnest unnest -> unnest.lists().stream().map(Assignment::value);
            default -> Stream.empty();
        };
        return Stream.concat(
                own, formulas(rel).filter(TextOrders::testsEquality).flatMap(test -> test.operands().stream()));
    }

    private void refuse(Stream<Reason> reasons, Pipeline.Step step, String what) {
        reasons.forEach(reason -> met.accept(reason, "The statement at line " + step.line() + " would " + what));
    }

    private void follow(Rel rel) {
        constants.follow(rel);
        if (rel instanceof Rel.Scan scan) {
            scan.columns()
                    .forEach(column ->
                            reasons.apply(scan.source(), column.name()).ifPresent(reason -> held.put(column, reason)));
        } else if (rel instanceof Rel.Read read) {
            Map<Column, Reason> earlier = byStep.getOrDefault(read.step(), Map.of());
            for (int i = 0; i < read.columns().size(); i++) {
                Reason reason = earlier.get(read.origins().get(i));
                if (reason != null) {
                    held.put(read.columns().get(i), reason);
                }
            }
        } else if (rel instanceof Rel.Union union) {
            union.branches().forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns())));
        } else if (rel instanceof Rel.Unnest unnest) {
            follow(unnest.lists());
        } else if (rel instanceof Rel.Opaque opaque) {
            heldBy(opaque)
                    .toList()
                    .forEach(input -> opaque.columns().stream()
                            .filter(column -> column.name().equals(input.name())
                                    && column.type().equals(input.type()))
                            .forEach(column -> held.put(column, held.get(input))));
        } else if (rel instanceof Rel.Project project) {
            follow(project.assignments());
        }
        calls(rel)
                .forEach(call -> follow(List.of(new Assignment(
                        call.result(),
                        new Expr.Call(
                                call.function(),
                                call.arguments().stream().limit(1).toList(),
                                call.result().type(),
                                false)))));
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(each -> reasonsOf(each.value())
                .reduce(Reason::beside)
                .ifPresent(reason -> held.merge(each.column(), reason, (earlier, later) -> later.beside(earlier))));
    }

    private Stream<Reason> reasonsOf(Expr value) {
        if (value instanceof Expr.Ref ref) {
            return Stream.ofNullable(held.get(ref.column()));
        }
        List<Expr> passed = value instanceof Expr.Call call
                        && !PASSING_ON.matcher(call.function()).matches()
                ? List.of()
                : value.operands();
        boolean text = value.type().sql().contains("VARCHAR");
        // A cast to text cannot bring a code back. One to another number says that it is none.
        boolean keepsCode = text || !(value instanceof Expr.Cast);
        return passed.stream()
                .flatMap(this::reasonsOf)
                .filter(reason ->
                        reason.doubt == Doubt.CODES ? keepsCode && !value.type().equals(Type.BOOLEAN) : text)
                .map(reason ->
                        reason.notations.isEmpty() ? reason : reason.withNotations(notationsAfter(value, reason)));
    }

    /** None if the formula may spell the values anew, or makes them a field among others. */
    private List<Notation> notationsAfter(Expr value, Reason reason) {
        String function = value instanceof Expr.Call call ? call.function() : "";
        if (function.matches("lower|lcase|upper|ucase")) {
            return Lists.map(
                    reason.notations,
                    notation -> notation.after(text ->
                            function.startsWith("l") ? text.toLowerCase(Locale.ROOT) : text.toUpperCase(Locale.ROOT)));
        }
        boolean respells = value instanceof Expr.Case choice
                ? choice.conditions().stream()
                                .flatMap(each -> each.reads().stream())
                                .anyMatch(held::containsKey)
                        && choice.results().stream()
                                .flatMap(ConstantColumns::textsIn)
                                .findAny()
                                .isPresent()
                : function.matches(".*(trim|replace|translate)")
                        && value.operands().size() > 1;
        return respells || value.type().kind() == Type.Kind.STRUCT ? List.of() : reason.notations;
    }

    /** The values that are told from others only as equal or not. */
    private static Stream<Expr> matched(Rel rel) {
        Stream<Column> keys = rel instanceof Rel.Join join
                ? join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right()))
                : Stream.empty();
        return Stream.<Stream<? extends Expr>>of(
                        keys.map(Column::ref),
                        grouped(rel),
                        formulas(rel).filter(TextOrders::testsEquality).flatMap(test -> test.operands().stream()))
                .flatMap(values -> values);
    }

    private static Stream<Expr> grouped(Rel rel) {
        List<Column> keys = switch (rel) {
            case Rel.Aggregate aggregate -> aggregate.keys();
            case Rel.Dedup dedup -> dedup.keys();
            case Rel.Window window -> window.keys();
            default -> List.of();
        };
        return Stream.concat(
                keys.stream().map(Column::ref),
                calls(rel).filter(AggregateCall::distinct).flatMap(call -> call.arguments().stream()));
    }

    /** A whole number, as in {@code amount <> 0}, is no code of that kind. */
    private static boolean testsEquality(Expr expr) {
        return (expr instanceof Expr.In || (expr instanceof Expr.Compare && !orders(expr)))
                && parts(expr)
                        .noneMatch(part -> part instanceof Expr.Literal(Type _, String text)
                                && text != null
                                && text.matches("-?\\d+(\\.0*)?"));
    }

    private Stream<Column> heldBy(Rel.Opaque opaque) {
        return opaque.tables().stream()
                .flatMap(table -> table.columns().stream())
                .filter(held::containsKey);
    }

    private Stream<Expr> ordered(Rel rel) {
        if (rel instanceof Rel.Opaque opaque) {
            return heldBy(opaque).map(Column::ref).flatMap(this::reasonsOf).noneMatch(Reason::sortsWrongly)
                    ? Stream.empty()
                    : OrderedTexts.in(opaque).stream().map(Column::ref);
        }
        List<SortKey> order = switch (rel) {
            case Rel.Limit limit -> limit.orderBy();
            case Rel.Dedup dedup -> dedup.orderBy();
            case Rel.Window window -> window.orderBy();
            default -> List.of();
        };
        return Stream.of(
                        keys(order),
                        calls(rel).flatMap(TextOrders::orderedBy),
                        formulas(rel).filter(TextOrders::orders).flatMap(formula -> formula.operands().stream()))
                .flatMap(values -> values);
    }

    private static Stream<AggregateCall> calls(Rel rel) {
        return switch (rel) {
            case Rel.Window window -> window.calls().stream().map(WindowCall::call);
            case Rel.Aggregate aggregate -> aggregate.calls().stream();
            default -> Stream.empty();
        };
    }

    /** With all their parts. */
    private static Stream<Expr> formulas(Rel rel) {
        return switch (rel) {
            case Rel.Project project -> project.assignments().stream().flatMap(each -> parts(each.value()));
            case Rel.Filter filter -> parts(filter.predicate());
            case Rel.Join join -> parts(join.condition());
            default -> Stream.empty();
        };
    }

    private static Stream<Expr> parts(Expr expr) {
        return Stream.concat(Stream.of(expr), expr.operands().stream().flatMap(TextOrders::parts));
    }

    private static Stream<Expr> orderedBy(AggregateCall call) {
        Stream<Expr> arguments = call.function().matches("arg_?m(in|ax).*|m(in|ax)_by")
                ? call.arguments().stream().skip(1)
                : call.arguments().stream().limit(BY_FIRST_ARGUMENT.contains(call.function()) ? 1 : 0);
        return Stream.concat(arguments, keys(call.orderBy()));
    }

    private static boolean orders(Expr expr) {
        return expr instanceof Expr.Compare compare
                ? compare.comparison().sql().matches("[<>]=?")
                : expr instanceof Expr.Call call
                        && (SORTING.matcher(call.function()).matches()
                                || (call.function().matches("(list|array)_aggr(egate)?")
                                        && hasText(call, BY_FIRST_ARGUMENT::contains)));
    }

    private static boolean looksForAValue(Expr expr) {
        return (expr instanceof Expr.Compare || expr instanceof Expr.In) && hasText(expr, TextReason.AS_IN_SQL);
    }

    private static boolean hasText(Expr expr, Predicate<String> test) {
        return expr.operands().stream()
                .anyMatch(operand ->
                        operand instanceof Expr.Literal(Type _, String text) && text != null && test.test(text));
    }

    private static Stream<Expr> keys(List<SortKey> order) {
        return order.stream().map(key -> key.column().ref());
    }
}
