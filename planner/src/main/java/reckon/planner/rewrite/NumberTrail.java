package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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

/** Follows the numbers of one call of next_number through later operators, and adds a tag that travels with them. */
final class NumberTrail {
    /**
     * One way by which numbers arrive.
     *
     * @param tag the numbers that the row shows, each with its series and with {@link #BETWEEN_TAGS} between them, or NULL
     * @param showing the columns that each show all of those
     * @param complete whether no numbered row can have been lost on the way
     */
    record Path(Column tag, List<Column> showing, boolean complete) {
        ShownNumbers shown() {
            return new ShownNumbers(tag, showing);
        }

        Path lossy() {
            return new Path(tag, showing, false);
        }
    }

    /** An operator with one more column for each path. */
    record Tagged(Rel rel, List<Path> paths) {}

    static final Expr BETWEEN_TAGS = new Expr.Literal(Type.VARCHAR, ",");
    /** Joins can double the ways at each step. To forget one can fail a sound run, but cannot hide a gap. */
    private static final int MOST_PATHS = 32;
    /** These show every value that they are given. */
    private static final Set<String> COLLECTING = Set.of("list", "array_agg", "string_agg", "listagg", "group_concat");

    private final int numberingId;
    private final ColumnFactory columns;
    private final Map<String, List<Path>> pathsOfSteps = new HashMap<>();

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
            Expr name = Expr.call(
                    "concat",
                    Type.VARCHAR,
                    numbering.result().ref(),
                    new Expr.Literal(Type.VARCHAR, " "),
                    Expr.call("hex", Type.VARCHAR, numbering.series().ref()));
            Column tag = columns.create("number_tag", Type.VARCHAR);
            Rel tagged = onNumbering.apply(Rel.Project.extend(numbering, List.of(new Assignment(tag, name))));
            return new Tagged(tagged, List.of(new Path(tag, List.of(numbering.result()), true)));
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
            case Rel.Window _, Rel.Numbering _, Rel.AssignRange _ -> new Tagged(rebuilt, paths);
            case Rel.Filter _, Rel.Dedup _, Rel.Limit _, Rel.Unnest _, Rel.Sieve _, Rel.Sample _ ->
                new Tagged(rebuilt, lossy(paths));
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
            Map<Expr, List<Column>> byTag = new LinkedHashMap<>();
            project.assignments()
                    .forEach(assignment -> byTag.computeIfAbsent(
                                    path.shown().in(assignment.value()), _ -> new ArrayList<>())
                            .add(assignment.column()));
            byTag.remove(ShownNumbers.NONE);
            byTag.forEach((tag, showing) -> {
                boolean always = tag.equals(path.tag().ref());
                tags.add(new Assignment(always ? path.tag() : columns.copy(path.tag()), tag));
                paths.add(new Path(tags.getLast().column(), showing, always && path.complete()));
            });
        }
        return new Tagged(new Rel.Project(project.input(), Lists.join(project.assignments(), tags)), paths);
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
            List<Column> keys = Lists.filter(aggregate.keys(), path.showing()::contains);
            if (!keys.isEmpty()) {
                calls.add(AggregateCall.of(
                        columns.copy(path.tag()), "min", path.tag().ref()));
                paths.add(new Path(calls.getLast().result(), keys, false));
            }
            for (AggregateCall call : aggregate.calls()) {
                Expr given = call.arguments().isEmpty()
                        ? ShownNumbers.NONE
                        : path.shown().in(call.arguments().getFirst());
                if (given.equals(ShownNumbers.NONE)) {
                    continue;
                }
                before.add(new Assignment(columns.copy(path.tag()), given));
                Expr tags = before.getLast().column().ref();
                Column tag = columns.copy(path.tag());
                if (COLLECTING.contains(call.function())) {
                    calls.add(new AggregateCall(
                            tag, "string_agg", List.of(tags, BETWEEN_TAGS), false, call.filter(), List.of()));
                    boolean always =
                            given.equals(path.tag().ref()) && call.filter().equals(Expr.Literal.TRUE);
                    paths.add(new Path(tag, List.of(call.result()), always && path.complete()));
                } else {
                    calls.add(new AggregateCall(tag, "min", List.of(tags), false, call.filter(), List.of()));
                    after.add(new Assignment(
                            columns.copy(tag), ShownNumbers.inText(call.result().ref(), tag.ref())));
                    paths.add(new Path(after.getLast().column(), List.of(call.result()), false));
                }
            }
        }
        Rel groups = new Rel.Aggregate(Rel.Project.extend(aggregate.input(), before), aggregate.keys(), calls);
        return new Tagged(Rel.Project.extend(groups, after), paths);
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
                                ? new Assignment(columns.copy(paths.get(place).tag()), ShownNumbers.NONE)
                                : Assignment.keep(tag));
            }
            padded.add(new Rel.Project(branches.get(i).rel(), assignments));
        }
        return new Tagged(new Rel.Union(padded, Lists.join(union.columns(), Lists.map(paths, Path::tag))), paths);
    }

    /** Through renames. A path ends where no column shows its number any more. */
    private static List<Path> through(List<Assignment> assignments, List<Path> paths) {
        return paths.stream()
                .map(path -> new Path(
                        path.tag(),
                        assignments.stream()
                                .filter(assignment ->
                                        assignment.value().reads().stream().anyMatch(path.showing()::contains))
                                .map(Assignment::column)
                                .toList(),
                        path.complete()))
                .filter(path -> !path.showing().isEmpty())
                .toList();
    }

    private static List<Path> lossy(List<Path> paths) {
        return paths.stream().map(Path::lossy).toList();
    }
}
