package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Expr;

/**
 * Numbers that a value shows.
 *
 * @param tags as in {@link NumberTags}; they are stamped if the route enters a list
 * @param always whether they are, in every row, all the numbers of the columns that the value is made from
 */
record Shown(Expr tags, Route route, boolean always) {
    Shown at(Route other) {
        return new Shown(tags, other, always);
    }

    Shown narrowed(Expr fewer) {
        return new Shown(fewer, route, false);
    }

    Shown onlyIf(Expr condition) {
        return narrowed(NumberTags.onlyIf(condition, tags));
    }

    Shown withCheckDigits() {
        return new Shown(NumberTags.withCheckDigits(tags), route, always);
    }

    /** In the rows where the numbers now stand in a fixed width. */
    Shown withWidthIf(Expr condition) {
        return condition.makesChoice() ? this : new Shown(NumberTags.withWidthIf(condition, tags), route, always);
    }

    /** In the rows where digits now stand before the numbers and their padding. */
    Shown prefixedIf(Expr condition) {
        return condition.makesChoice() ? this : new Shown(NumberTags.prefixedIf(condition, tags), route, always);
    }

    /** Once the value has become an element of a list. */
    Shown listed(Expr value) {
        return new Shown(NumberTags.stamped(tags, value, route), route.under(Route.ELEMENT), always);
    }

    /** The numbers of several values that stand at one route of a result. */
    static Shown merge(List<Shown> parts) {
        return parts.stream()
                .filter(Shown::always)
                .findFirst()
                .orElseGet(() -> parts.getFirst()
                        .narrowed(NumberTags.all(
                                parts.stream().map(Shown::tags).distinct().toList())));
    }
}
