package reckon.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The ends between which all values of a column lie, but for NULL. It is a stored format.
 *
 * @param text whether the ends are texts, in the order of their bytes. Otherwise they are the numbers that Parquet stores:
 *     integers, unscaled decimals, days or microseconds.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"column", "text", "least", "greatest"})
public record Span(String column, boolean text, String least, String greatest) {
    private static final Comparator<String> TEXTS =
            Comparator.comparing(end -> end.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final Comparator<String> NUMBERS = Comparator.comparingLong(Long::parseLong);

    /** Of spans of one column. */
    public static final Comparator<Span> BY_GREATEST =
            (one, other) -> orderOf(one.text).compare(one.greatest, other.greatest);

    /** For each column that has a span in every one of the parts. */
    public static List<Span> ofAll(List<List<Span>> parts) {
        return parts.stream()
                .reduce((some, others) -> some.stream()
                        .flatMap(span ->
                                of(span.column, others)
                                        .filter(other -> other.text == span.text)
                                        .map(span::with)
                                        .stream())
                        .toList())
                .orElse(List.of());
    }

    /** Two columns that Java takes for one have none, since stored tables may have each one's ends from the other's files. */
    public static Optional<Span> of(String column, List<Span> spans) {
        Span found = null;
        for (Span span : spans) {
            if (span.column.equalsIgnoreCase(column)) {
                if (found != null) {
                    return Optional.empty();
                }
                found = span;
            }
        }
        return Optional.ofNullable(found).filter(span -> Spelling.same(span.column, column));
    }

    static Comparator<String> orderOf(boolean text) {
        return text ? TEXTS : NUMBERS;
    }

    boolean encloses(Span other) {
        return text == other.text && with(other).equals(this);
    }

    public boolean isApartFrom(Span other) {
        Comparator<String> order = text ? TEXTS : NUMBERS;
        return text == other.text
                && (order.compare(greatest, other.least) < 0 || order.compare(other.greatest, least) < 0);
    }

    private Span with(Span other) {
        Comparator<String> order = orderOf(text);
        return new Span(
                column,
                text,
                order.compare(least, other.least) <= 0 ? least : other.least,
                order.compare(greatest, other.greatest) >= 0 ? greatest : other.greatest);
    }
}
