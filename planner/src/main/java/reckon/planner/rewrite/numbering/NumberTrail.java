package reckon.planner.rewrite.numbering;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.Extension;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.numbering.NumberPath.Place;

/** Carries the numbers of one call of next_number beside their rows, through all later operators. */
final class NumberTrail {
    /** An operator with more columns: the tags and shadows of its paths. */
    record Tagged(Rel rel, List<NumberPath> paths) {
        /** A path ends where no column is computed from its numbers any more. */
        Tagged {
            paths = paths.stream()
                    .filter(path -> !path.places().isEmpty())
                    .sorted(Comparator.comparing(path -> !(path.complete() && path.hasPlainNumber())))
                    .limit(MOST_PATHS)
                    .toList();
        }
    }

    /** Joins can double the ways at each step. To forget one can fail a sound run, but cannot hide a gap. */
    private static final int MOST_PATHS = 32;

    /** These have room for all numbers of a group. Any other aggregate carries one, so that a total stays small. */
    private static final Set<String> COLLECTING = Set.of("list", "array_agg", "string_agg", "listagg", "group_concat");

    private final ColumnFactory columns;
    private final NumberedRows origin;
    private final Copies atFirst;
    private final Map<String, List<NumberPath>> pathsOfSteps = new HashMap<>();

    /** @param counts whether it keeps track of what may have copied a numbered row */
    NumberTrail(NumberedRows origin, ColumnFactory columns, boolean counts) {
        this.origin = origin;
        this.atFirst = counts ? Copies.none(origin.totalsWhenNumbered()) : Copies.UNCOUNTED;
        this.columns = columns;
    }

    static List<Rel.Numbering> numberingsOf(Pipeline pipeline) {
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .filter(Rel.Numbering.class::isInstance)
                .map(Rel.Numbering.class::cast)
                .toList();
    }

    /** Later readers of the step continue its paths. */
    void continueFrom(String step, List<NumberPath> paths) {
        pathsOfSteps.put(step, paths);
    }

    /** @param onNumbering is given the numbered rows, and returns what stands for them */
    Tagged follow(Rel rel, UnaryOperator<Rel> onNumbering) {
        if (rel instanceof Rel.Numbering numbering && origin.isNumberedBy(numbering)) {
            return start(numbering, onNumbering);
        }
        if (rel instanceof Rel.Read read) {
            return read(read, pathsOfSteps.getOrDefault(read.step(), List.of()));
        }
        List<Tagged> inputs = new ArrayList<>();
        Rel rebuilt = rel.mapInputs(input -> {
            inputs.add(follow(input, onNumbering));
            return inputs.getLast().rel();
        });
        List<NumberPath> paths =
                inputs.stream().flatMap(input -> input.paths().stream()).toList();
        if (paths.isEmpty()) {
            return new Tagged(rebuilt, paths);
        }
        return switch (rebuilt) {
            case Rel.Project project -> project(project, paths);
            case Rel.Join join ->
                join(join, inputs.getFirst().paths(), inputs.getLast().paths());
            case Rel.Aggregate aggregate -> aggregate(aggregate, paths);
            case Rel.Union union -> union(union, rel.inputs(), inputs);
            case Rel.Window window -> window(window, paths);
            case Rel.Unnest unnest -> unnest(unnest, paths);
            case Rel.Numbering _, Rel.Lookup _, Rel.AssignRange _ -> new Tagged(rebuilt, paths);
            case Rel.Dedup dedup ->
                new Tagged(rebuilt, lossy(copied(paths, copies -> copies.deduplicated(dedup.keys()))));
            case Rel.Filter _, Rel.Limit _, Rel.Sieve _, Rel.Sample _ -> new Tagged(rebuilt, lossy(paths));
            case Rel.Opaque _, Rel.SieveBits _, Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _ ->
                untagged(rel, rebuilt);
        };
    }

    private Tagged start(Rel.Numbering numbering, UnaryOperator<Rel> onNumbering) {
        Column tag = newTag();
        Column next = columns.create("number_shadow", Type.BIGINT);
        Expr higher = Expr.call(
                "try",
                Type.BIGINT,
                Expr.call("+", Type.BIGINT, numbering.result().ref(), Expr.bigint(1)));
        return new Tagged(
                Rel.Project.extend(
                        onNumbering.apply(numbering),
                        List.of(
                                new Assignment(tag, NumberTags.of(numbering.result(), numbering.series())),
                                new Assignment(next, higher))),
                List.of(new NumberPath(tag, List.of(new Place(numbering.result(), next, true)), false, true, atFirst)));
    }

    /** Opaque SQL may say {@code SELECT *}, so it must not see a tag. */
    private static Tagged untagged(Rel original, Rel rebuilt) {
        Iterator<Rel> inputs = original.inputs().iterator();
        return new Tagged(
                rebuilt.mapInputs(input -> Rels.exactly(input, inputs.next().columns())), List.of());
    }

    private Tagged read(Rel.Read read, List<NumberPath> arriving) {
        List<Assignment> more = new ArrayList<>();
        List<NumberPath> paths = through(read.assignments(), arriving, more);
        return new Tagged(
                new Rel.Read(
                        read.step(),
                        Lists.join(read.columns(), Lists.map(more, Assignment::column)),
                        Lists.join(
                                read.origins(),
                                Lists.map(more, each -> each.value().reads().getFirst()))),
                paths);
    }

    private Tagged project(Rel.Project project, List<NumberPath> arriving) {
        List<Assignment> all = new ArrayList<>(project.assignments());
        List<NumberPath> paths = through(project.assignments(), arriving, all);
        return new Tagged(new Rel.Project(project.input(), all), paths);
    }

    /** @param more takes the assignments of tags and shadows */
    private List<NumberPath> through(List<Assignment> assignments, List<NumberPath> arriving, List<Assignment> more) {
        Shadows shadows = new Shadows(arriving, columns);
        List<NumberPath> paths = new ArrayList<>();
        for (NumberPath path : arriving) {
            List<Place> places = shadows.places(path, assignments, more::add);
            if (!places.isEmpty()) {
                paths.add(
                        path.at(assign(more, path.tag().ref()), places).copied(copies -> copies.through(assignments)));
            }
        }
        return paths;
    }

    private Tagged join(Rel.Join join, List<NumberPath> left, List<NumberPath> right) {
        List<NumberPath> matchedLeft = copied(left, copies -> copies.joined(join, true, origin));
        List<NumberPath> matchedRight = copied(right, copies -> copies.joined(join, false, origin));
        List<NumberPath> paths = switch (join.kind()) {
            case FULL -> Lists.join(matchedLeft, matchedRight);
            case LEFT, SINGLE -> Lists.join(matchedLeft, lossy(matchedRight));
            case INNER -> lossy(Lists.join(matchedLeft, matchedRight));
            case MARK -> left;
            case SEMI, ANTI -> lossy(left);
        };
        return new Tagged(join, paths);
    }

    private static List<NumberPath> copied(List<NumberPath> paths, UnaryOperator<Copies> step) {
        return Lists.map(paths, path -> path.copied(step));
    }

    /** A key stands for one of its group's numbers. A call's values are judged before it, and its result afterwards. */
    private Tagged aggregate(Rel.Aggregate aggregate, List<NumberPath> arriving) {
        Shadows shadows = new Shadows(arriving, columns);
        Extension before = new Extension(aggregate.input(), columns);
        List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
        List<Assignment> after = new ArrayList<>();
        List<NumberPath> paths = new ArrayList<>();
        for (NumberPath path : arriving) {
            List<Place> keys = Lists.map(
                    Lists.filter(path.places(), place -> aggregate.keys().contains(place.column())),
                    key -> shadows.place(
                            key.column(),
                            key.plain(),
                            shadow -> calls.add(
                                    AggregateCall.of(shadow, "min", key.shadow().ref()))));
            if (!keys.isEmpty()) {
                calls.add(AggregateCall.of(newTag(), "min", path.tag().ref()));
                paths.add(path.at(calls.getLast().result(), keys)
                        .lossy()
                        .copied(copies -> copies.grouped(aggregate, origin)));
            }
            for (AggregateCall call : aggregate.calls()) {
                given(call, path).ifPresent(value -> {
                    boolean collects = COLLECTING.contains(call.function());
                    Place result = shadows.place(call.result(), collects, shadow -> {
                        if (collects && call.distinct() && shadow.type().kind() == Type.Kind.LIST) {
                            calls.add(shadows.pairsOf(call, before));
                            after.add(new Assignment(
                                    shadow, Shadows.inPairs(calls.getLast().result())));
                        } else {
                            calls.add(shadows.of(call, shadow));
                        }
                    });
                    Expr sightings = before.add(path.sightingsIn(value, before::add));
                    List<Expr> arguments = collects ? List.of(sightings, NumberTags.SEPARATOR) : List.of(sightings);
                    calls.add(new AggregateCall(
                            newTag(), collects ? "string_agg" : "min", arguments, false, call.filter(), List.of()));
                    paths.add(new NumberPath(calls.getLast().result(), List.of(result), true, false, Copies.UNCOUNTED));
                });
            }
        }
        Rel grouped = new Rel.Aggregate(before.rel(), aggregate.keys(), calls);
        return new Tagged(after.isEmpty() ? grouped : Rel.Project.extend(grouped, after), paths);
    }

    /** A window's result can show the number of its own row, as {@code max(n) OVER (PARTITION BY invoice)} does. */
    private Tagged window(Rel.Window window, List<NumberPath> arriving) {
        Shadows shadows = new Shadows(arriving, columns);
        List<WindowCall> calls = new ArrayList<>(window.calls());
        List<NumberPath> paths = Lists.map(
                arriving,
                path -> path.alsoAt(Lists.map(
                        Lists.filter(
                                window.calls(), each -> given(each.call(), path).isPresent()),
                        each -> shadows.place(
                                each.result(),
                                false,
                                shadow -> calls.add(new WindowCall(
                                        shadows.of(each.call(), shadow), each.frame(), each.ignoreNulls()))))));
        return new Tagged(new Rel.Window(window.input(), window.keys(), window.orderBy(), window.ties(), calls), paths);
    }

    private static Optional<Place> given(AggregateCall call, NumberPath path) {
        return call.arguments().stream().findFirst().flatMap(path::placeOf);
    }

    /** An element takes along only its own of a list's sightings, or the check would take time in the square of the list. */
    private Tagged unnest(Rel.Unnest unnest, List<NumberPath> arriving) {
        Shadows shadows = new Shadows(arriving, columns);
        List<Assignment> lists = new ArrayList<>(unnest.lists());
        List<NumberPath> paths = new ArrayList<>();
        for (NumberPath path :
                lossy(copied(arriving, copies -> copies.asLines(unnest.input().columns())))) {
            List<Place> elements = new ArrayList<>();
            for (Assignment list : unnest.lists()) {
                List<Place> own = shadows.places(path, List.of(list), shadow -> lists.add(beside(list, shadow)));
                if (path.collected() && !own.isEmpty()) {
                    Expr dealt = NumberTags.dealtOut(path.tag().ref(), list.value());
                    lists.add(beside(list, new Assignment(newTag(), dealt)));
                    // An element may have the digits of another's number by chance, which only its shadow tells.
                    paths.add(path.at(
                            lists.getLast().column(),
                            Lists.map(own, place -> new Place(place.column(), place.shadow(), false))));
                } else {
                    elements.addAll(own);
                }
            }
            paths.add(path.alsoAt(elements));
        }
        return new Tagged(new Rel.Unnest(unnest.input(), lists), paths);
    }

    /** Cut to the list's length, or it could add rows. */
    private static Assignment beside(Assignment list, Assignment other) {
        Expr length = Expr.call("len", Type.BIGINT, list.value());
        return new Assignment(
                other.column(), Expr.call("list_resize", other.value().type(), other.value(), length));
    }

    /** Ways of different branches that end in the same columns become one, or a chain of unions would double them. */
    private Tagged union(Rel.Union union, List<Rel> originals, List<Tagged> branches) {
        Shadows shadows = new Shadows(List.of(), columns);
        List<Column> added = new ArrayList<>();
        List<NumberPath> paths = new ArrayList<>();
        List<Map<Column, Expr>> byBranch = new ArrayList<>();
        for (int i = 0; i < branches.size(); i++) {
            Map<Column, Expr> values = new HashMap<>();
            List<Assignment> assignments = Rels.assignments(union, originals.get(i));
            for (NumberPath path : copied(branches.get(i).paths(), copies -> copies.inUnion(assignments))) {
                List<Place> places = new ArrayList<>();
                for (Assignment each : assignments) {
                    path.placeOf(each.value()).ifPresent(own -> {
                        places.add(shadows.place(each.column(), own.plain(), added::add));
                        values.put(places.getLast().shadow(), own.shadow().ref());
                    });
                }
                NumberPath shared = paths.stream()
                        .filter(other -> !values.containsKey(other.tag()) && other.equals(path.at(other.tag(), places)))
                        .findFirst()
                        .orElseGet(() -> path.at(newTag(), places));
                if (!paths.contains(shared)) {
                    paths.add(shared);
                    added.add(shared.tag());
                }
                values.put(
                        shared.tag(),
                        path.isCounted()
                                ? NumberTags.inBranch(path.tag().ref(), i)
                                : path.tag().ref());
            }
            byBranch.add(values);
        }
        List<Rel> padded = IntStream.range(0, branches.size())
                .mapToObj(i -> padded(branches.get(i).rel(), originals.get(i).columns(), added, byBranch.get(i)))
                .toList();
        return new Tagged(new Rel.Union(padded, Lists.join(union.columns(), added)), paths);
    }

    private Rel padded(Rel branch, List<Column> own, List<Column> added, Map<Column, Expr> values) {
        List<Assignment> more = Lists.map(
                added,
                column -> new Assignment(
                        columns.copy(column), values.getOrDefault(column, new Expr.Literal(column.type(), null))));
        return new Rel.Project(branch, Lists.join(Lists.map(own, Assignment::keep), more));
    }

    private Column assign(List<Assignment> assignments, Expr tag) {
        assignments.add(new Assignment(newTag(), tag));
        return assignments.getLast().column();
    }

    private Column newTag() {
        return columns.create("number_tag", Type.VARCHAR);
    }

    private static List<NumberPath> lossy(List<NumberPath> paths) {
        return Lists.map(paths, NumberPath::lossy);
    }
}
