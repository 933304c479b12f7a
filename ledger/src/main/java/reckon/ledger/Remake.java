package reckon.ledger;

import org.jspecify.annotations.Nullable;

/**
 * The latest try to make the lost files of a committed run again. It is a stored format.
 *
 * @param error null while it is under way
 */
public record Remake(@Nullable String error) {
    public static final Remake UNDER_WAY = new Remake(null);
}
