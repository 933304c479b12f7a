package reckon.input.csv;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.BadRecord;

/**
 * A record with a broken quote ends with its line. If that leaves a quote open and a later line closes it, the record had
 * several lines, and those must not become rows.
 */
final class BrokenQuotes {
    static final String MAY_GO_ON =
            "its quotes are broken and seem to close in a later line, so the lines up to that can be records or its text. Mend its quotes";

    private final Syntax syntax;
    private @Nullable BadRecord open;
    private boolean gaveRows;

    BrokenQuotes(Syntax syntax) {
        this.syntax = syntax;
    }

    boolean isOpen() {
        return open != null;
    }

    /** To be told of every bad line, and of the others while one {@link #isOpen}. Returns that one if this line closes it. */
    Optional<BadRecord> see(BadRecord line, boolean isRow) {
        BadRecord start = open != null && line.offset() - open.offset() <= syntax.maxLineBytes() ? open : null;
        open = start;
        gaveRows |= isRow;
        String text = line.text();
        if (text.chars().filter(letter -> letter == syntax.quote()).count() % 2 == 0) {
            return Optional.empty();
        }
        String before = text.substring(0, text.indexOf(syntax.quote())).replaceFirst(" +$", "");
        String after = text.substring(text.lastIndexOf(syntax.quote()) + 1).replaceFirst("^ +", "");
        boolean opens = before.isEmpty() || before.endsWith(syntax.delimiter());
        boolean endsField = after.isEmpty() || after.startsWith(syntax.delimiter());
        // A quote after text in a sound record, as in 12" pipe, closes nothing unless its field ends there.
        boolean closes = isRow ? endsField && !opens : !opens || (endsField && before.isEmpty());
        if (start != null && closes) {
            open = null;
            return gaveRows
                    ? Optional.of(new BadRecord(start.offset(), null, start.text(), MAY_GO_ON))
                    : Optional.empty();
        }
        if (!isRow && (opens || text.contains(syntax.delimiter() + (char) syntax.quote()))) {
            open = line;
            gaveRows = false;
        }
        return Optional.empty();
    }
}
