package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * Which of a row's numbers a formula still shows, and where. Only forms that are known to pass a number on are followed:
 * here those of lists, structs and branches, and in {@link NumberForms} those of texts and sums.
 *
 * @param tag names the numbers that the places show, as in {@link NumberTrail.Path}
 * @param computed the columns that are made from the numbers, whether or not they show them
 */
record ShownNumbers(Column tag, List<Place> showing, Set<Column> computed) {
    record Place(Column column, Route route) {}

    /** Aggregates and window functions that give one of their values, or do so for a single one. */
    static final Pattern PICKING = Pattern.compile(
            "(arg_?)?(min|max)(_by|_null)?|(first|last|any|nth)(_value)?|arbitrary|mode|sum(_no_overflow)?");

    /** These write all of their values into one text. */
    private static final Set<String> JOINING = Set.of("string_agg", "listagg", "group_concat");

    private static final Pattern TEMPLATE_CALL = Pattern.compile("^\"(\\w+)\"\\(");
    private static final Pattern FIELD_NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\" := $");

    /** At most one for each route. */
    List<Shown> in(Expr value) {
        if (!isReadBy(value)) {
            return List.of();
        }
        List<Shown> all = switch (value) {
            case Expr.Ref(Column column) ->
                showing.stream()
                        .filter(place -> place.column().equals(column))
                        .map(place -> new Shown(tag.ref(), place.route(), true))
                        .toList();
            case Expr.Case choice ->
                Lists.map(
                        inBranches(choice.conditions(), choice.results(), choice.otherwise()),
                        shown -> Spelling.padsByHand(choice, this) ? shown.withWidthIf(Expr.Literal.TRUE) : shown);
            case Expr.Cast cast -> each(cast.input(), shown -> inCast(cast, shown));
            case Expr.Call call when NumberForms.fillsPlaceholder(call) -> inTemplate(call);
            case Expr.Call call ->
                inCall(call, call.function(), joinsTexts(call) ? joinedTexts(call) : call.arguments());
            case Expr.Template template -> inCall(template, function(template), template.arguments());
            case Expr.Compare _, Expr.And _, Expr.Or _, Expr.Not _, Expr.IsNull _, Expr.In _ -> List.of();
            case Expr.Literal _, Expr.TaskIndex _ -> List.of();
        };
        // A random value cannot be computed a second time.
        Map<Route, List<Shown>> byRoute = all.stream()
                .filter(shown -> !shown.tags().makesChoice())
                .collect(Collectors.groupingBy(Shown::route, LinkedHashMap::new, Collectors.toList()));
        return byRoute.values().stream().map(Shown::merge).toList();
    }

    /** @param separator would run on from each number if it began with a digit */
    static boolean joins(String function, Expr separator) {
        return JOINING.contains(function) && !Spelling.startsWithDigit(separator);
    }

    boolean isReadBy(Expr value) {
        Set<Column> reads = value.reads();
        return showing.stream().anyMatch(place -> reads.contains(place.column()));
    }

    /** As check digits are. The other fields of a struct that has a number are not, nor is {@code n * 10 % 10}. */
    boolean isMadeFromThem(Expr value) {
        return switch (value) {
            case Expr.Ref(Column column) -> computed.contains(column) || isReadBy(value);
            case Expr.Call call
            when call.function().equals("struct_extract") -> !in(value).isEmpty();
            default ->
                Arithmetic.isOperation(value)
                        ? Arithmetic.variesWith(value, this::isMadeFromThem)
                        : value.operands().stream().anyMatch(this::isMadeFromThem);
        };
    }

    private static boolean joinsTexts(Expr value) {
        return value instanceof Expr.Call call
                && call.function().equals("||")
                && call.type().equals(Type.VARCHAR);
    }

    /** A chain of {@code ||} is judged as a whole: its start alone may end in zeros that later digits go on from. */
    private static List<Expr> joinedTexts(Expr value) {
        return joinsTexts(value)
                ? value.operands().stream()
                        .flatMap(operand -> joinedTexts(operand).stream())
                        .toList()
                : List.of(value);
    }

    private static String function(Expr.Template template) {
        Matcher call = TEMPLATE_CALL.matcher(template.parts().getFirst());
        return call.find() ? call.group(1) : template.parts().get(1).startsWith(")[") ? "array_slice" : "";
    }

    private List<Shown> inCall(Expr call, String function, List<Expr> arguments) {
        Expr first = arguments.getFirst();
        return switch (function) {
            case "coalesce" -> {
                List<Expr> earlier = arguments.subList(0, arguments.size() - 1);
                yield inBranches(Lists.map(earlier, NumberForms::isNotNull), earlier, arguments.getLast());
            }
            case "try" ->
                Lists.map(
                        in(first),
                        shown -> shown.narrowed(Expr.call("try", Type.VARCHAR, shown.tags()))
                                .onlyIf(NumberForms.isNotNull(call)));
            case "row" -> eachOf(arguments, (i, shown) -> shown.at(shown.route().under(Integer.toString(i + 1))));
            case "struct_pack", "struct_insert" ->
                eachOf(
                        arguments,
                        (i, shown) -> fieldName(call, i)
                                .map(name -> shown.at(shown.route().under(Route.field(name))))
                                .orElse(shown));
            case "struct_extract" -> each(first, shown -> inField(arguments.getLast(), shown));
            case "list_value", "array_value", "unpivot_list" ->
                eachOf(arguments, (i, shown) -> shown.listed(arguments.get(i)));
            case "list_concat", "list_cat", "array_concat", "array_cat" -> eachOf(arguments, (_, shown) -> shown);
            case "flatten" -> each(first, ShownNumbers::inElement);
            case "list_aggr", "list_aggregate", "array_aggr", "array_aggregate", "aggregate" ->
                each(
                        first,
                        shown -> inAggregate(
                                call, NumberForms.text(arguments.get(1)).orElse(""), shown));
            default -> {
                NumberForms forms = new NumberForms(this, call, function, arguments);
                List<Shown> all = new ArrayList<>(forms.beforeCheckDigits());
                // A lambda's other operands are the values that it captures.
                for (int i = 0; i < (call instanceof Expr.Template ? 1 : arguments.size()); i++) {
                    int position = i;
                    all.addAll(each(
                            arguments.get(i),
                            shown -> forms.from(position, shown)
                                    .or(() -> ofList(call, function, arguments.get(position), shown))));
                }
                yield all;
            }
        };
    }

    /** Only the finished text is searched for the numbers' ends, however many placeholders are filled. */
    private List<Shown> inTemplate(Expr.Call filled) {
        Expr template = filled;
        List<Expr> values = new ArrayList<>();
        List<String> placeholders = new ArrayList<>();
        while (NumberForms.fillsPlaceholder(template)) {
            values.add(template.operands().getLast());
            NumberForms.text(template.operands().get(1)).map(Pattern::quote).ifPresent(placeholders::add);
            template = template.operands().getFirst();
        }
        List<Shown> all = inPlaceholders(filled);
        if (all.isEmpty()) {
            return all;
        }
        Shown shown = Shown.merge(all);
        Expr tags = shown.tags();
        long ownParts = Stream.concat(values.stream(), Stream.of(template))
                .filter(this::isMadeFromThem)
                .count();
        if (ownParts > 1 || values.stream().anyMatch(ShownNumbers::mayAddZeros)) {
            // A letter whose values all stand apart is spared another filling.
            String any = String.join("|", placeholders);
            Expr mayTouch = Expr.or(List.of(
                    NumberForms.matches(template, "(\\d|%1$s)(%1$s)".formatted(any)),
                    NumberForms.matches(new Expr.Call("concat", values, Type.VARCHAR, false), any)));
            Expr text = new Expr.Case(List.of(mayTouch), List.of(seamed(filled, any)), Spelling.literal(""));
            tags = NumberTags.markedAtSeams(text, tags);
        }
        return List.of(shown.narrowed(NumberTags.notJoined(template, filled, tags)));
    }

    /** An empty constant can bring the template's own zeros up to a number. */
    private static boolean mayAddZeros(Expr value) {
        return Spelling.isEmpty(value)
                || NumberForms.text(value).filter(text -> text.startsWith("0")).isPresent();
    }

    /**
     * The filled text with a seam before each value. A value that is no constant is hidden, so that it cannot be taken for
     * zeros or a number, unless it brings placeholders of its own.
     */
    private Expr seamed(Expr text, String anyPlaceholder) {
        if (!NumberForms.fillsPlaceholder(text)) {
            return text;
        }
        List<Expr> arguments = text.operands();
        Expr value = arguments.getLast();
        Expr seam = isMadeFromThem(value) ? NumberTags.OWN_SEAM : NumberTags.SEAM;
        Expr kept = value instanceof Expr.Literal || !in(value).isEmpty()
                ? value
                : new Expr.Case(
                        List.of(NumberForms.matches(value, anyPlaceholder), NumberForms.matches(value, "^$")),
                        List.of(value, NumberTags.BLANK),
                        NumberTags.UNKNOWN);
        return Expr.call(
                "replace",
                Type.VARCHAR,
                seamed(arguments.getFirst(), anyPlaceholder),
                arguments.get(1),
                Expr.call("concat", Type.VARCHAR, seam, kept));
    }

    private List<Shown> inPlaceholders(Expr text) {
        if (!NumberForms.fillsPlaceholder(text)) {
            return in(text);
        }
        List<Expr> arguments = text.operands();
        NumberForms forms = new NumberForms(this, text, "replace", arguments);
        return Stream.concat(
                        inPlaceholders(arguments.getFirst()).stream().map(shown -> forms.from(0, shown)),
                        in(arguments.getLast()).stream().map(shown -> forms.from(2, shown)))
                .flatMap(Optional::stream)
                .filter(shown -> !shown.tags().makesChoice())
                .toList();
    }

    /** Whatever a function does to a list, a number whose leaf is still at its route is shown. */
    private static Optional<Shown> ofList(Expr call, String function, Expr list, Shown shown) {
        if (!shown.route().startsWith(Route.ELEMENT)) {
            return Optional.empty();
        }
        if (function.matches("(list|array)_(extract|element)")) {
            return picked(call, shown);
        }
        if (function.matches("(list|array)_(transform|apply)|apply")
                && shown.route().rest().isWhole()) {
            return Optional.of(shown.narrowed(NumberTags.transformed(list, call, shown.tags())));
        }
        return call.type().equals(list.type()) && !function.endsWith("grade_up")
                ? Optional.of(shown.narrowed(NumberTags.foundIn(call, shown.route(), shown.tags())))
                : Optional.empty();
    }

    private static Optional<Shown> inAggregate(Expr call, String function, Shown shown) {
        if (joins(function, call.operands().getLast())) {
            Shown whole = shown.at(Route.WHOLE).onlyIf(NumberForms.isNotNull(call));
            Expr list = call.operands().getFirst();
            return Optional.of(
                    Spelling.isEmpty(call.operands().getLast())
                            ? whole.narrowed(NumberTags.stillEnded(list, call, whole.tags()))
                            : whole);
        }
        return PICKING.matcher(function).matches() ? picked(call, shown) : Optional.empty();
    }

    private static Optional<Shown> picked(Expr element, Shown list) {
        return inElement(list).map(shown -> shown.narrowed(NumberTags.foundIn(element, shown.route(), shown.tags())));
    }

    private static Optional<Shown> inElement(Shown list) {
        return Optional.of(list)
                .filter(shown -> shown.route().startsWith(Route.ELEMENT))
                .map(shown -> shown.at(shown.route().rest()));
    }

    private static Optional<Shown> inField(Expr key, Shown shown) {
        return NumberForms.text(key)
                .map(name -> key.type().equals(Type.VARCHAR) ? Route.field(name) : name)
                .filter(shown.route()::startsWith)
                .map(_ -> shown.at(shown.route().rest()));
    }

    private static Optional<String> fieldName(Expr call, int argument) {
        return call instanceof Expr.Template template
                ? FIELD_NAME
                        .matcher(template.parts().get(argument))
                        .results()
                        .map(name -> name.group(1).replace("\"\"", "\""))
                        .findFirst()
                : Optional.empty();
    }

    private static Optional<Shown> inCast(Expr.Cast cast, Shown shown) {
        Type to = cast.to();
        if (to.kind() == Type.Kind.VARCHAR && !cast.tryCast()) {
            return Optional.of(shown.at(Route.WHOLE));
        }
        if (shown.route().isWhole()) {
            boolean isExact =
                    !cast.tryCast() && to.isExact() && cast.input().type().equals(Type.BIGINT);
            Expr kept = NumberTags.stillEnded(cast.input(), cast, NumberTags.uncut(cast.input(), cast, shown.tags()));
            return to.kind() == Type.Kind.BOOLEAN || !to.children().isEmpty()
                    ? Optional.empty()
                    : Optional.of(isExact ? shown : shown.narrowed(kept));
        }
        if (to.equals(Type.listOf(Type.VARCHAR)) && shown.route().steps().equals(List.of(Route.ELEMENT))) {
            return Optional.of(shown);
        }
        Expr tags = NumberTags.stamped(shown.tags(), cast.input(), shown.route());
        return shown.route().leadsInto(to)
                ? Optional.of(shown.narrowed(NumberTags.foundIn(cast, shown.route(), tags)))
                : Optional.empty();
    }

    private List<Shown> inBranches(List<Expr> conditions, List<Expr> results, Expr otherwise) {
        List<List<Shown>> branches = Lists.map(Lists.join(results, List.of(otherwise)), this::in);
        return branches.stream()
                .flatMap(List::stream)
                .map(Shown::route)
                .distinct()
                .map(route -> {
                    List<Shown> taken = Lists.map(
                            branches,
                            branch -> branch.stream()
                                    .filter(shown -> shown.route().equals(route))
                                    .findFirst()
                                    .orElse(new Shown(NumberTags.NONE, route, false)));
                    List<Expr> tags = Lists.map(taken, Shown::tags);
                    return taken.stream().allMatch(taken.getLast()::equals)
                            ? taken.getLast()
                            : new Shown(
                                    new Expr.Case(conditions, tags.subList(0, results.size()), tags.getLast()),
                                    route,
                                    taken.stream().allMatch(Shown::always));
                })
                .toList();
    }

    private List<Shown> each(Expr operand, Function<Shown, Optional<Shown>> step) {
        return in(operand).stream().map(step).flatMap(Optional::stream).toList();
    }

    private List<Shown> eachOf(List<Expr> operands, BiFunction<Integer, Shown, Shown> step) {
        return IntStream.range(0, operands.size())
                .boxed()
                .flatMap(i -> in(operands.get(i)).stream().map(shown -> step.apply(i, shown)))
                .toList();
    }
}
