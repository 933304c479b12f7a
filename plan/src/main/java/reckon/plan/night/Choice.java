package reckon.plan.night;

import java.math.BigDecimal;
import java.util.List;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;

/**
 * How a pipeline chooses among the rows of one source. It is a stored format.
 *
 * @param source as in {@link Billed}
 * @param constants a hash of those in the tests that read its columns
 * @param ways for each way by which its rows reach the numbers, some conditions that they meet; none if that is unknown
 */
public record Choice(int source, String constants, List<List<Condition>> ways) {
    static final Choice NONE = new Choice(-1, Night.hashOf(List.of()), List.of());

    /**
     * @param column its name and type
     * @param values an equality holds for any of them, and every other comparison has one
     * @param numeric whether they are ordered as numbers, as times are, or as text
     * @param unseen whether the source's sample also has the rows that fail it
     */
    public record Condition(
            String column, Comparison comparison, List<String> values, boolean numeric, boolean unseen) {
        private boolean isExcludedBy(List<Condition> all) {
            List<Condition> others =
                    Lists.filter(all, other -> column.equals(other.column) && (unseen || other.unseen));
            return comparison == Comparison.EQUAL
                    ? values.stream().allMatch(value -> others.stream().anyMatch(other -> !other.holdsFor(value)))
                    : others.stream().anyMatch(this::endsBefore);
        }

        private boolean endsBefore(Condition other) {
            String end = values.getFirst();
            return (comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL)
                    && (other.comparison == Comparison.GREATER || other.comparison == Comparison.GREATER_OR_EQUAL)
                    && compare(end, other.values.getFirst()) <= 0
                    && !(holdsFor(end) && other.holdsFor(end));
        }

        private boolean holdsFor(String value) {
            return values.stream().map(own -> compare(value, own)).anyMatch(order -> switch (comparison) {
                case EQUAL, NOT_DISTINCT -> order == 0;
                case NOT_EQUAL, DISTINCT -> order != 0;
                case LESS -> order < 0;
                case LESS_OR_EQUAL -> order <= 0;
                case GREATER -> order > 0;
                case GREATER_OR_EQUAL -> order >= 0;
            });
        }

        private int compare(String one, String two) {
            return numeric ? new BigDecimal(one).compareTo(new BigDecimal(two)) : one.compareTo(two);
        }
    }

    /** Whether no row can reach the numbers of both, for a reason that the samples do not show. */
    boolean excludes(Choice other) {
        return !ways.isEmpty()
                && !other.ways.isEmpty()
                && ways.stream().allMatch(own -> other.ways.stream().allMatch(theirs -> exclude(own, theirs)));
    }

    private static boolean exclude(List<Condition> one, List<Condition> two) {
        return one.stream().anyMatch(own -> own.isExcludedBy(two))
                || two.stream().anyMatch(own -> own.isExcludedBy(one));
    }
}
