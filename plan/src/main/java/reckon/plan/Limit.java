package reckon.plan;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import reckon.plan.Expr.Comparison;

/**
 * A comparison of a published column with a constant. It is a stored format.
 *
 * @param text as in {@link Span}, whose ends the value is spelt like
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"column", "text", "comparison", "value"})
public record Limit(String column, boolean text, Comparison comparison, String value) {
    /** False only if the table's bounds show that none of its rows passes. */
    public boolean mayPass(TableOutline table) {
        return Span.of(column, table.spans())
                .filter(span -> span.text() == text)
                .map(span -> switch (comparison) {
                    case LESS -> compareWith(span.least()) > 0;
                    case LESS_OR_EQUAL -> compareWith(span.least()) >= 0;
                    case GREATER -> compareWith(span.greatest()) < 0;
                    case GREATER_OR_EQUAL -> compareWith(span.greatest()) <= 0;
                    case EQUAL -> compareWith(span.least()) >= 0 && compareWith(span.greatest()) <= 0;
                    case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> true;
                })
                .orElse(true);
    }

    /** Whether no greater value than its own passes. */
    public boolean isAnEnd() {
        return comparison == Comparison.LESS
                || comparison == Comparison.LESS_OR_EQUAL
                || comparison == Comparison.EQUAL;
    }

    /** Orders by the value two limits of one column, which are both of texts or both of numbers. */
    public int compareWith(Limit other) {
        return compareWith(other.value);
    }

    private int compareWith(String end) {
        return Span.orderOf(text).compare(value, end);
    }
}
