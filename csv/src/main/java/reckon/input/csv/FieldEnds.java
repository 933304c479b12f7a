package reckon.input.csv;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.csv.ByteMasks.Range;
import reckon.input.lines.TextBuffer;
import reckon.input.text.UsualValues;

/**
 * A bit for each byte of a buffer at which a field ends. An ordinary line is split 64 bytes at a time, and its fields are
 * only counted. Any other line, and so every fault, is left to the {@link Splitter}.
 */
final class FieldEnds {
    private static final int BACKSLASHES = 3;

    private final Syntax syntax;
    private final TextBuffer text;
    private final Splitter splitter;
    private final ByteMasks search = new ByteMasks();
    /** The delimiter, the quote, control characters, the backslash, and the comment and the escape if there are any. */
    private final Range[] ranges;

    private final boolean hasOrdinaryLines;
    /** Equal to no byte if the masks cannot tell it, or its escape, from something else. */
    private final int plainQuote;
    /** All bits, if a quote within quotes is written twice. */
    private final long doubling;

    private long[][] masks = {};
    /** Delimiters at first. Each line is put right as it is split. */
    private long[] ends = {};

    private long[] quotes = {};
    /** Quotes, comments, escapes, and control characters but the delimiter. */
    private long[] specials = {};

    /** The search for a line that was not ordinary may have cleared delimiters up to here. */
    private int slowUntil;

    private int fields;
    private @Nullable String fault;

    FieldEnds(Syntax syntax, TextBuffer text) {
        this.syntax = syntax;
        this.text = text;
        splitter = new Splitter(syntax);
        char delimiter = syntax.delimiter().charAt(0);
        plainQuote = syntax.quote() == syntax.comment() || syntax.escape() == delimiter ? Syntax.NONE : syntax.quote();
        doubling = syntax.escape() == syntax.quote() ? -1 : 0;
        hasOrdinaryLines = syntax.delimiter().length() == 1 && delimiter > 0 && delimiter < 0x80;
        Stream<Range> rare = Stream.of(syntax.comment(), syntax.escape())
                .filter(letter -> letter != Syntax.NONE && letter != syntax.quote())
                .map(Range::of);
        ranges = Stream.concat(
                        Stream.of(Range.of(delimiter), Range.of(syntax.quote()), new Range(0, '\r'), Range.of('\\')),
                        rare)
                .toArray(Range[]::new);
    }

    /** To be called whenever the buffer has new text. */
    void search() {
        // This stops a line that does not end.
        text.bytes[text.filled] = 0;
        slowUntil = hasOrdinaryLines ? 0 : text.filled;
        int words = text.filled / Long.SIZE + 1;
        if (ends.length <= words) {
            masks = new long[ranges.length][text.bytes.length / Long.SIZE + 2];
            ends = masks[0];
            quotes = masks[1];
            specials = masks[2];
        }
        if (hasOrdinaryLines) {
            search.mark(text.bytes, words, ranges, masks, ByteMasks.TRIAL.isWon());
            addSpecials(quotes, words);
            for (int rare = BACKSLASHES + 1; rare < masks.length; rare++) {
                addSpecials(masks[rare], words);
            }
        }
    }

    private void addSpecials(long[] bits, int words) {
        for (int word = 0; word < words; word++) {
            specials[word] = (specials[word] | bits[word]) & ~ends[word];
        }
    }

    /** False only if that part of the buffer has none. */
    boolean mayHaveBackslash(int from, int to) {
        if (!hasOrdinaryLines) {
            return UsualValues.indexOf(text.bytes, from, to, (byte) '\\') < to;
        }
        long[] backslashes = masks[BACKSLASHES];
        long any = 0;
        for (int word = from >>> 6; word <= to >>> 6; word++) {
            any |= backslashes[word];
        }
        return any != 0;
    }

    /** As {@link Splitter#split}. Lines must be split in their order. */
    int split(int from) {
        if (from < slowUntil) {
            return splitSlowly(from);
        }
        int end = firstSpecial(from);
        end = text.bytes[end] == plainQuote ? afterQuotes(from) : end;
        int last = text.bytes[end] == '\r' && text.bytes[end + 1] == '\n' ? end + 1 : end;
        boolean endsLine =
                text.bytes[last] == '\n' || (text.bytes[last] == syntax.lineEnd() && text.bytes[last + 1] >= ' ');
        if (!endsLine || last - from >= syntax.maxLineBytes()) {
            slowUntil = end;
            return splitSlowly(from);
        }
        ends[end >>> 6] |= 1L << end;
        fault = null;
        return last + 1;
    }

    private int firstSpecial(int from) {
        int word = from >>> 6;
        int count = 1 - Long.bitCount(ends[word] & ~(-1L << from));
        long stops = specials[word] & (-1L << from);
        while (stops == 0) {
            count += Long.bitCount(ends[word]);
            stops = specials[++word];
        }
        fields = count + Long.bitCount(ends[word] & (stops - 1) & ~stops);
        return word * Long.SIZE + Long.numberOfTrailingZeros(stops);
    }

    /** The first special outside quotes, or else a zero, an escape or a quote that is not around a whole field. */
    private int afterQuotes(int from) {
        fields = 1;
        long live = -1L << from;
        // What the word before says of a word's first byte. The last has all its bits set, or none.
        long mayOpen = 1L << from;
        long followsClose = 0;
        long inQuotes = 0;
        for (int word = from >>> 6; ; word++) {
            long delimiters = ends[word] & live;
            long quote = quotes[word] & live;
            long inside = runningParity(quote) ^ inQuotes;
            long closes = quote & ~inside;
            long others = specials[word] & ~quote & live;
            long stops = (others & ~inside)
                    | (quote & inside & ~((delimiters | quote) << 1 | mayOpen))
                    | ((closes << 1 | followsClose) & ~(delimiters | (quote & doubling)));
            for (long within = others & inside; within != 0; within &= within - 1) {
                byte letter = text.bytes[word * Long.SIZE + Long.numberOfTrailingZeros(within)];
                stops |= letter == 0 || letter == syntax.escape() ? within & -within : 0;
            }
            long line = (stops - 1) & ~stops;
            ends[word] &= ~(inside & line);
            fields += Long.bitCount(delimiters & ~inside & line);
            if (stops != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(stops);
            }
            mayOpen = (delimiters | quote) >>> 63;
            followsClose = closes >>> 63;
            inQuotes = inside >> 63;
            live = -1;
        }
    }

    private static long runningParity(long bits) {
        long parity = bits;
        for (int shift = 0; shift < 6; shift++) {
            parity ^= parity << (1 << shift);
        }
        return parity;
    }

    private int splitSlowly(int from) {
        int next = splitter.split(text.bytes, from, text.filled, text.isLast());
        fields = splitter.fields();
        fault = splitter.fault();
        if (fault == null && next != Splitter.INCOMPLETE) {
            // The next line's delimiters may share the last word.
            long following = ends[next >>> 6] & (-1L << next);
            ends[from >>> 6] &= ~(-1L << from);
            Arrays.fill(ends, (from >>> 6) + 1, (next >>> 6) + 1, 0);
            ends[next >>> 6] |= following;
            for (int field = 0; field < fields; field++) {
                ends[splitter.end(field) >>> 6] |= 1L << splitter.end(field);
            }
        }
        return next;
    }

    int fields() {
        return fields;
    }

    @Nullable
    String fault() {
        return fault;
    }

    /** Where a field ends, given the start of the one that stands so many before it in its record. */
    int end(int start, int fieldsBefore) {
        int left = fieldsBefore;
        for (int at = start; ; at += Long.SIZE) {
            long bits = ends[at >>> 6] >>> at | ends[(at >>> 6) + 1] << 1 << ~at;
            if (left < Long.bitCount(bits)) {
                return at + Long.numberOfTrailingZeros(left == 0 ? bits : Long.expand(1L << left, bits));
            }
            left -= Long.bitCount(bits);
        }
    }
}
