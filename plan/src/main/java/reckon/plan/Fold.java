package reckon.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An operator of a stage that can take each block as it arrives, while the producers still run. A dedup is a maximum by
 * key, an aggregate a sum, and a sort or a join's table a union, so none minds the order. Only emitting needs all blocks.
 *
 * @param input the operator's own, of which the feeds are all the rows
 */
public record Fold(Rel operator, Rel input, List<Feed> feeds) {
    /** @param positions of the input's columns among the edge's */
    public record Feed(int edge, List<Integer> positions) {}

    /** What has been folded so far. It is soft: without it, the task reads the same blocks itself. */
    public interface State {
        /** Frees it. Any thread may call, and it does not block. */
        void drop();
    }

    /** What came of folding some blocks. */
    public sealed interface Outcome {
        /** All of them are in the state. */
        record Took(State state) implements Outcome {}

        /** None of them is, since there is no room for more. The state still has the earlier ones. */
        record Full(State state) implements Outcome {}

        /** There is no state any more. */
        record Lost() implements Outcome {}
    }

    /** The stage's folds, always in the same order. */
    public static List<Fold> of(Stage stage) {
        return stage.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(operator -> inputOf(operator)
                        .flatMap(
                                input -> feedsOf(input, input.columns()).map(feeds -> new Fold(operator, input, feeds)))
                        .stream())
                .toList();
    }

    /** The input that the operator holds until it has all of it, whatever the order. */
    public static Optional<Rel> inputOf(Rel operator) {
        return switch (operator) {
            case Rel.Dedup _, Rel.Aggregate _, Rel.Window _ ->
                Optional.of(operator.inputs().getFirst());
            case Rel.Join join -> Optional.of(join.right());
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _, Rel.Filter _, Rel.Project _, Rel.Union _ ->
                Optional.empty();
            case Rel.Limit _, Rel.Unnest _, Rel.Numbering _, Rel.Opaque _, Rel.SieveBits _, Rel.Sieve _ ->
                Optional.empty();
            case Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> Optional.empty();
        };
    }

    public static boolean isOfEdges(Rel rows) {
        return feedsOf(rows, rows.columns()).isPresent();
    }

    /** Empty unless the rows are those of edges as they come. */
    private static Optional<List<Feed>> feedsOf(Rel rows, List<Column> wanted) {
        List<Integer> positions = Lists.map(wanted, rows.columns()::indexOf);
        if (rows instanceof Rel.Receive receive) {
            return Optional.of(List.of(new Feed(receive.edge(), positions)));
        }
        if (rows instanceof Rel.Project project) {
            List<Assignment> made = Lists.map(positions, project.assignments()::get);
            return made.stream().allMatch(Assignment::isRename)
                    ? feedsOf(
                            project.input(),
                            Lists.map(made, each -> each.value().reads().getFirst()))
                    : Optional.empty();
        }
        if (!(rows instanceof Rel.Union union)) {
            return Optional.empty();
        }
        List<Feed> feeds = new ArrayList<>();
        for (Rel branch : union.branches()) {
            Optional<List<Feed>> more = feedsOf(branch, Lists.map(positions, branch.columns()::get));
            if (more.isEmpty()) {
                return more;
            }
            feeds.addAll(more.get());
        }
        return Optional.of(List.copyOf(feeds)).filter(all -> !all.isEmpty());
    }

    public List<Integer> edges() {
        return Lists.distinct(Lists.map(feeds, Feed::edge));
    }
}
