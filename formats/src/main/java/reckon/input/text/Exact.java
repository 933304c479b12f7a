package reckon.input.text;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A value that a text holds whole.
 *
 * @param text spelt so that {@link TextType#cast} reads exactly it
 * @param stored as a vector stores it, or null if only DuckDB knows. Then its cast may still give NULL, which means that
 *     the text does not fit after all.
 */
public record Exact(String text, @Nullable BigInteger stored) {
    static Exact of(String text, long stored) {
        return new Exact(text, BigInteger.valueOf(stored));
    }
}
