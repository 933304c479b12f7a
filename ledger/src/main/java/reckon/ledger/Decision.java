package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * All the changes of the commands that share a round. It is a stored format, and counts only if it enters the log in its term.
 *
 * @param number one more than that of the last decision in the book that was judged. If it has changes, it counts only
 *     if no other has taken this number.
 * @param further how many numbers it takes after that one, since each command with changes has its own; 0 up to format 8
 */
record Decision(
        long term,
        long number,
        List<Change> changes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) Long further) {
    Decision {
        further = Objects.requireNonNullElse(further, 0L);
    }

    Decision(long term, long number, List<Change> changes) {
        this(term, number, changes, 0L);
    }
}
