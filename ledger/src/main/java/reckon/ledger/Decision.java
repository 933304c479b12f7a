package reckon.ledger;

import java.util.List;

/**
 * All the changes of one command. It is a stored format, and counts only if it enters the log in its term.
 *
 * @param number one more than that of the last decision in the book that was judged. If it has changes, it counts only
 *     if no other has taken this number.
 */
record Decision(long term, long number, List<Change> changes) {}
