package reckon.planner.rewrite.numbering;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * By what a numbered row may have become several, on one way from its numbering.
 *
 * @param lines whether it was meant to: by {@code unnest}, or by a join with its own lines or with constants
 * @param matched whether it was joined with other input, which may match twice by mistake
 * @param united whether it went through a union, of which each branch may have it
 * @param steady of the columns of lines, those in which the lines of one number do not differ
 * @param totals the columns that are computed from a sum of the numbered row
 */
record Copies(boolean lines, boolean matched, boolean united, Set<Column> steady, Set<Column> totals) {
    /** Of a way whose rows nobody counts. */
    static final Copies UNCOUNTED = new Copies(true, true, true, Set.of(), Set.of());

    static Copies none(Set<Column> totals) {
        return new Copies(false, false, false, Set.of(), totals);
    }

    /** Whether the row is sure to stand at most once. */
    boolean areNone() {
        return !lines && !matched && !united;
    }

    /** Whether it stands several times in a branch only if a join has matched it several times. */
    boolean areMatches() {
        return matched && !lines;
    }

    boolean hasTotalIn(Rel rows) {
        return !Collections.disjoint(rows.columns(), totals);
    }

    Copies through(List<Assignment> assignments) {
        return new Copies(
                lines,
                matched,
                united,
                assigned(
                        assignments,
                        each -> lines
                                && !each.value().makesChoice()
                                && steady.containsAll(each.value().reads())),
                assigned(assignments, each -> !Collections.disjoint(each.value().reads(), totals)));
    }

    Copies inUnion(List<Assignment> branch) {
        return new Copies(lines, matched, true, steady, totals).through(branch);
    }

    /** @param columns those that the rows have before they become lines */
    Copies asLines(List<Column> columns) {
        return lines ? this : new Copies(true, matched, united, Set.copyOf(columns), totals);
    }

    /** @param isLeft the side of the numbered rows */
    Copies joined(Rel.Join join, boolean isLeft, NumberedRows origin) {
        Rel other = isLeft ? join.right() : join.left();
        List<Column> ownKeys = isLeft ? join.leftKeys() : join.rightKeys();
        List<Column> otherKeys = isLeft ? join.rightKeys() : join.leftKeys();
        List<Column> own = (isLeft ? join.left() : join.right()).columns();
        boolean matchesOnce = (isLeft && join.kind() == Rel.JoinKind.SINGLE) || origin.isUniqueOn(other, otherKeys);
        boolean joinsLines = lines
                && !steady.containsAll(
                        Lists.join(ownKeys, Lists.filter(own, join.condition().reads()::contains)));
        if (joinsLines || (!matchesOnce && origin.hasLines(other))) {
            Copies before = asLines(own);
            List<Column> equal =
                    Lists.filter(otherKeys, key -> before.steady.contains(ownKeys.get(otherKeys.indexOf(key))));
            return new Copies(true, matched, united, and(before.steady, equal), and(totals, origin.totalsIn(other)));
        }
        return new Copies(
                lines,
                matched || !matchesOnce,
                united,
                lines ? and(steady, other.columns()) : steady,
                and(totals, origin.hasLines(other) ? origin.sumsIn(other) : origin.totalsIn(other)));
    }

    /** Of an aggregate that has the number among its keys. Without a key of their own, lines become one row again. */
    Copies grouped(Rel.Aggregate groups, NumberedRows origin) {
        List<Column> ofTotals = Lists.map(
                Lists.filter(
                        groups.calls(),
                        call -> call.arguments().stream()
                                .anyMatch(value -> !Collections.disjoint(value.reads(), totals))),
                AggregateCall::result);
        return lines && steady.containsAll(groups.keys())
                ? new Copies(false, matched, united, Set.of(), and(and(totals, ofTotals), origin.sumsIn(groups)))
                : new Copies(lines, matched, united, steady, and(totals, ofTotals));
    }

    /** Of the first row of each key. */
    Copies deduplicated(List<Column> keys) {
        return lines && steady.containsAll(keys) ? new Copies(false, matched, united, Set.of(), totals) : this;
    }

    private static Set<Column> assigned(List<Assignment> assignments, Predicate<Assignment> test) {
        return assignments.stream().filter(test).map(Assignment::column).collect(Collectors.toSet());
    }

    private static Set<Column> and(Set<Column> some, Collection<Column> more) {
        return Stream.concat(some.stream(), more.stream()).collect(Collectors.toSet());
    }
}
