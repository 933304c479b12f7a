package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.ShownNumbers.Place;

/** Follows the numbers of one call of next_number through later operators, and adds a tag that travels with them. */
final class NumberTrail {
    /**
     * One way by which numbers arrive.
     *
     * @param tag the numbers that the row shows, as in {@link NumberTags}
     * @param showing the places that each show all of those
     * @param complete whether no numbered row can have been lost on the way
     */
    record Path(Column tag, List<Place> showing, boolean complete) {
        Path lossy() {
            return new Path(tag, showing, false);
        }
    }

    /** An operator with one more column for each path. */
    record Tagged(Rel rel, List<Path> paths) {}

    /** Joins can double the ways at each step. To forget one can fail a sound run, but cannot hide a gap. */
    private static final int MOST_PATHS = 32;

    private static final Set<String> LISTING = Set.of("list", "array_agg");

    private final int numberingId;
    private final ColumnFactory columns;
    private final Map<String, List<Path>> pathsOfSteps = new HashMap<>();
    private final Set<Column> computed = new HashSet<>();

    NumberTrail(int numberingId, ColumnFactory columns) {
        this.numberingId = numberingId;
        this.columns = columns;
    }

    /** Later readers of the step continue its paths. */
    void continueFrom(String step, List<Path> paths) {
        pathsOfSteps.put(step, paths);
    }

    /** @param onNumbering is given the numbered rows, with the tag as the last column, and returns what stands for them */
    Tagged follow(Rel rel, UnaryOperator<Rel> onNumbering) {
        if (rel instanceof Rel.Numbering numbering && numbering.id() == numberingId) {
            Column tag = columns.create("number_tag", Type.VARCHAR);
            Rel tagged = onNumbering.apply(
                    Rel.Project.extend(numbering, List.of(new Assignment(tag, NumberTags.of(numbering)))));
            return new Tagged(
                    tagged, List.of(new Path(tag, List.of(new Place(numbering.result(), Route.WHOLE)), true)));
        }
        if (rel instanceof Rel.Read read) {
            return read(read);
        }
        List<Tagged> inputs = new ArrayList<>();
        Rel rebuilt = rel.mapInputs(input -> {
            inputs.add(follow(input, onNumbering));
            return inputs.getLast().rel();
        });
        List<Path> paths =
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
            case Rel.Numbering _, Rel.AssignRange _ -> new Tagged(rebuilt, paths);
            case Rel.Filter _, Rel.Dedup _, Rel.Limit _, Rel.Sieve _, Rel.Sample _ -> new Tagged(rebuilt, lossy(paths));
            case Rel.Opaque _, Rel.SieveBits _, Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _ ->
                untagged(rel, rebuilt);
        };
    }

    /** Opaque SQL may say {@code SELECT *}, so it must not see a tag. */
    private static Tagged untagged(Rel original, Rel rebuilt) {
        Iterator<Rel> inputs = original.inputs().iterator();
        return new Tagged(
                rebuilt.mapInputs(input -> Rels.exactly(input, inputs.next().columns())), List.of());
    }

    private Tagged read(Rel.Read read) {
        List<Column> names = new ArrayList<>(read.columns());
        List<Column> origins = new ArrayList<>(read.origins());
        List<Path> paths = new ArrayList<>();
        read.assignments().stream()
                .filter(each -> computed.containsAll(each.value().reads()))
                .forEach(each -> computed.add(each.column()));
        for (Path path : through(read.assignments(), pathsOfSteps.getOrDefault(read.step(), List.of()))) {
            names.add(columns.copy(path.tag()));
            origins.add(path.tag());
            paths.add(new Path(names.getLast(), path.showing(), path.complete()));
        }
        return new Tagged(new Rel.Read(read.step(), names, origins), paths);
    }

    /** A formula that shows the number only in some rows starts a way of its own. */
    private Tagged project(Rel.Project project, List<Path> arriving) {
        List<Assignment> tags = new ArrayList<>();
        List<Path> paths = new ArrayList<>();
        for (Path path : fewest(arriving)) {
            Map<Shown, List<Place>> byTags = new LinkedHashMap<>();
            for (Assignment assignment : project.assignments()) {
                if (numbersOf(path).isMadeFromThem(assignment.value())) {
                    computed.add(assignment.column());
                }
                for (Shown shown : numbersOf(path).in(assignment.value())) {
                    byTags.computeIfAbsent(shown.at(Route.WHOLE), _ -> new ArrayList<>())
                            .add(new Place(assignment.column(), shown.route()));
                }
            }
            byTags.forEach((shown, showing) ->
                    paths.add(new Path(assign(tags, shown.tags()), showing, shown.always() && path.complete())));
        }
        return new Tagged(new Rel.Project(project.input(), Lists.join(project.assignments(), tags)), paths);
    }

    private ShownNumbers numbersOf(Path path) {
        return new ShownNumbers(path.tag(), path.showing(), computed);
    }

    private static List<Path> fewest(List<Path> paths) {
        return paths.stream()
                .sorted(Comparator.comparing(path -> !path.complete()))
                .limit(MOST_PATHS)
                .toList();
    }

    private static Tagged join(Rel.Join join, List<Path> left, List<Path> right) {
        List<Path> paths = switch (join.kind()) {
            case FULL -> Lists.join(left, right);
            case LEFT, SINGLE -> Lists.join(left, lossy(right));
            case INNER -> lossy(Lists.join(left, right));
            case MARK -> left;
            case SEMI, ANTI -> lossy(left);
        };
        return new Tagged(join, paths);
    }

    /** A list shows all of a group's numbers. A key, or a call such as max, shows at most one, and the others count as lost. */
    private Tagged aggregate(Rel.Aggregate aggregate, List<Path> arriving) {
        List<Assignment> before = new ArrayList<>();
        List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
        List<Assignment> after = new ArrayList<>();
        List<Path> paths = new ArrayList<>();
        for (Path path : fewest(arriving)) {
            List<Place> keys =
                    Lists.filter(path.showing(), place -> aggregate.keys().contains(place.column()));
            if (!keys.isEmpty()) {
                calls.add(AggregateCall.of(
                        columns.copy(path.tag()), "min", path.tag().ref()));
                paths.add(new Path(calls.getLast().result(), keys, false));
            }
            for (AggregateCall call : aggregate.calls()) {
                for (Shown given : given(call, path)) {
                    Expr value = call.arguments().getFirst();
                    boolean lists = LISTING.contains(call.function());
                    Column tag = columns.copy(path.tag());
                    if (lists
                            || ShownNumbers.joins(
                                    call.function(), call.arguments().getLast())) {
                        Shown shown = lists ? given.listed(value) : joined(call, given);
                        List<Expr> arguments =
                                List.of(assign(before, shown.tags()).ref(), NumberTags.SEPARATOR);
                        calls.add(new AggregateCall(tag, "string_agg", arguments, false, call.filter(), List.of()));
                        boolean always = shown.always() && call.filter().equals(Expr.Literal.TRUE);
                        paths.add(new Path(tag, at(call, shown.route()), always && path.complete()));
                    } else if (picks(call, given)) {
                        Column tags = assign(before, NumberTags.stamped(given.tags(), value, given.route()));
                        calls.add(new AggregateCall(tag, "min", List.of(tags.ref()), false, call.filter(), List.of()));
                        Expr found = NumberTags.foundIn(call.result().ref(), given.route(), tag.ref());
                        paths.add(new Path(assign(after, found), at(call, given.route()), false));
                    }
                }
            }
        }
        Rel groups = new Rel.Aggregate(Rel.Project.extend(aggregate.input(), before), aggregate.keys(), calls);
        return new Tagged(Rel.Project.extend(groups, after), paths);
    }

    /** Without a separator, a text like its own follows each text. */
    private static Shown joined(AggregateCall call, Shown given) {
        Expr text = new Expr.Cast(call.arguments().getFirst(), Type.VARCHAR, false);
        Shown whole = given.at(Route.WHOLE);
        return Spelling.isEmpty(call.arguments().getLast())
                ? whole.narrowed(NumberTags.endedIn(text, text, whole.tags()))
                : whole;
    }

    /** A window's result shows a number in the number's own row, as {@code max(n) OVER (PARTITION BY invoice)} does. */
    private Tagged window(Rel.Window window, List<Path> arriving) {
        List<Assignment> after = new ArrayList<>();
        List<Path> paths = new ArrayList<>(arriving);
        for (Path path : fewest(arriving)) {
            for (AggregateCall call : Lists.map(window.calls(), WindowCall::call)) {
                for (Shown given : given(call, path)) {
                    boolean lists = LISTING.contains(call.function());
                    if (lists || picks(call, given)) {
                        Route route = lists ? given.route().under(Route.ELEMENT) : given.route();
                        Expr tags = given.listed(call.arguments().getFirst()).tags();
                        Expr found = NumberTags.foundIn(call.result().ref(), route, tags);
                        paths.add(new Path(assign(after, found), at(call, route), false));
                    }
                }
            }
        }
        return new Tagged(Rel.Project.extend(window, after), paths);
    }

    /** An empty list drops its row, but no element is lost. */
    private Tagged unnest(Rel.Unnest unnest, List<Path> arriving) {
        List<Assignment> lists = new ArrayList<>(unnest.lists());
        List<Path> paths = new ArrayList<>(lossy(arriving));
        for (Path path : fewest(arriving)) {
            for (Assignment list : unnest.lists()) {
                for (Shown shown : numbersOf(path).in(list.value())) {
                    if (shown.route().startsWith(Route.ELEMENT) && !list.value().makesChoice()) {
                        Column tag = columns.copy(path.tag());
                        lists.add(
                                new Assignment(tag, NumberTags.ofElements(list.value(), shown.route(), shown.tags())));
                        Place element = new Place(list.column(), shown.route().rest());
                        paths.add(new Path(tag, List.of(element), shown.always() && path.complete()));
                    }
                }
            }
        }
        return new Tagged(new Rel.Unnest(unnest.input(), lists), paths);
    }

    private List<Shown> given(AggregateCall call, Path path) {
        return call.arguments().isEmpty()
                ? List.of()
                : numbersOf(path).in(call.arguments().getFirst());
    }

    /** With a count, as in {@code max(n, 3)}, the result is a list instead. */
    private static boolean picks(AggregateCall call, Shown given) {
        Type result = call.result().type();
        return ShownNumbers.PICKING.matcher(call.function()).matches()
                && (result.equals(call.arguments().getFirst().type())
                        || (given.route().isWhole() && result.isExact()));
    }

    private static List<Place> at(AggregateCall call, Route route) {
        return List.of(new Place(call.result(), route));
    }

    private Column assign(List<Assignment> assignments, Expr tags) {
        assignments.add(new Assignment(columns.create("number_tag", Type.VARCHAR), tags));
        return assignments.getLast().column();
    }

    /** Ways of different branches that end in the same columns become one, or a chain of unions would double them. */
    private Tagged union(Rel.Union union, List<Rel> originals, List<Tagged> branches) {
        List<List<Path>> arriving = IntStream.range(0, branches.size())
                .mapToObj(i -> fewest(through(
                        Rels.assignments(union, originals.get(i)),
                        branches.get(i).paths())))
                .toList();
        List<Path> paths = new ArrayList<>();
        List<Map<Integer, Column>> tagsByBranch = new ArrayList<>();
        for (List<Path> ofBranch : arriving) {
            Map<Integer, Column> tags = new HashMap<>();
            for (Path path : ofBranch) {
                int place = IntStream.range(0, paths.size())
                        .filter(i -> !tags.containsKey(i)
                                && paths.get(i).showing().equals(path.showing())
                                && paths.get(i).complete() == path.complete())
                        .findFirst()
                        .orElse(paths.size());
                if (place == paths.size()) {
                    paths.add(new Path(columns.copy(path.tag()), path.showing(), path.complete()));
                }
                tags.put(place, path.tag());
            }
            tagsByBranch.add(tags);
        }
        List<Rel> padded = new ArrayList<>();
        for (int i = 0; i < branches.size(); i++) {
            List<Assignment> assignments =
                    new ArrayList<>(Lists.map(originals.get(i).columns(), Assignment::keep));
            for (int place = 0; place < paths.size(); place++) {
                Column tag = tagsByBranch.get(i).get(place);
                assignments.add(
                        tag == null
                                ? new Assignment(columns.copy(paths.get(place).tag()), NumberTags.NONE)
                                : Assignment.keep(tag));
            }
            padded.add(new Rel.Project(branches.get(i).rel(), assignments));
        }
        return new Tagged(new Rel.Union(padded, Lists.join(union.columns(), Lists.map(paths, Path::tag))), paths);
    }

    /** Through renames. A path ends where no column shows its number any more. */
    private List<Path> through(List<Assignment> assignments, List<Path> paths) {
        return paths.stream()
                .map(path -> new Path(
                        path.tag(),
                        assignments.stream()
                                .flatMap(assignment -> numbersOf(path).in(assignment.value()).stream()
                                        .map(shown -> new Place(assignment.column(), shown.route())))
                                .toList(),
                        path.complete()))
                .filter(path -> !path.showing().isEmpty())
                .toList();
    }

    private static List<Path> lossy(List<Path> paths) {
        return paths.stream().map(Path::lossy).toList();
    }
}
