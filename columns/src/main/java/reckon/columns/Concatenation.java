package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/** Joins the pieces of one column. */
final class Concatenation {
    record Piece(Vector vector, int rows) {}

    /** Long words that repeat are spelt out only up to so much. */
    private static final long MOST_SWELLING_BYTES = 4 << 20;

    private static final int LONG_WORD_BYTES = 64;

    private final List<Piece> pieces;
    private final int rows;
    private final boolean @Nullable [] nulls;

    private Concatenation(List<Piece> pieces) {
        this.pieces = pieces;
        long total = 0;
        for (Piece piece : pieces) {
            total += piece.rows();
        }
        this.rows = Vectors.arrayLength(total);
        this.nulls = joinNulls(pieces, rows);
    }

    static Vector of(List<Piece> pieces) {
        return of(pieces, Scratch.NONE);
    }

    static Vector of(List<Piece> pieces, Scratch scratch) {
        Vector first = pieces.getFirst().vector();
        if (pieces.size() == 1) {
            return first;
        }
        Concatenation all = new Concatenation(pieces);
        return switch (first) {
            case Longs _ -> all.longs();
            case Wides _ -> all.wides();
            case Bytes _, Dictionary _ -> all.mergingPays() || all.wouldSwell() ? all.dictionary(scratch) : all.bytes();
            case Lists _ -> all.lists();
            case Structs structs -> all.structs(structs.fields().size());
        };
    }

    static boolean @Nullable [] joinNulls(List<Piece> pieces, int rows) {
        boolean[] joined = null;
        int at = 0;
        for (Piece piece : pieces) {
            boolean[] part = piece.vector().nulls();
            if (part != null) {
                joined = joined == null ? new boolean[rows] : joined;
                System.arraycopy(part, 0, joined, at, piece.rows());
            }
            at += piece.rows();
        }
        return joined;
    }

    private Longs longs() {
        long[] values = new long[rows];
        int at = 0;
        for (Piece piece : pieces) {
            System.arraycopy(((Longs) piece.vector()).values(), 0, values, at, piece.rows());
            at += piece.rows();
        }
        return new Longs(values, nulls);
    }

    private Wides wides() {
        long[] low = new long[rows];
        long[] high = new long[rows];
        int at = 0;
        for (Piece piece : pieces) {
            Wides part = (Wides) piece.vector();
            System.arraycopy(part.low(), 0, low, at, piece.rows());
            System.arraycopy(part.high(), 0, high, at, piece.rows());
            at += piece.rows();
        }
        return new Wides(low, high, nulls);
    }

    /** Merging looks up every word and every plain row; it pays when those are few beside the rows. */
    @SuppressWarnings("ReferenceEquality") // Batches of one source share the very same words.
    private boolean mergingPays() {
        long lookups = 0;
        Bytes previous = null;
        for (Piece piece : pieces) {
            if (piece.vector() instanceof Dictionary part) {
                lookups += part.words() == previous ? 0 : part.size();
                previous = part.words();
            } else {
                lookups += piece.rows();
            }
        }
        return previous != null && lookups * 2 <= rows;
    }

    /** Whether the dictionaries' rows as plain texts would take far more memory than their words do. */
    @SuppressWarnings("ReferenceEquality") // As in mergingPays.
    private boolean wouldSwell() {
        long wordBytes = 0;
        long speltBytes = 0;
        Bytes previous = null;
        for (Piece piece : pieces) {
            if (piece.vector() instanceof Dictionary part) {
                int[] offsets = part.words().offsets();
                int[] codes = part.codes();
                wordBytes += part.words() == previous ? 0 : offsets[part.size()] - offsets[0];
                previous = part.words();
                for (int i = 0; i < piece.rows(); i++) {
                    speltBytes += offsets[codes[i] + 1] - offsets[codes[i]];
                }
            }
        }
        return speltBytes > 2 * wordBytes + MOST_SWELLING_BYTES && speltBytes > (long) LONG_WORD_BYTES * rows;
    }

    @SuppressWarnings("ReferenceEquality") // As in mergingPays.
    private Dictionary dictionary(Scratch scratch) {
        WordTable table = new WordTable();
        int[] codes = scratch.ints(rows);
        Bytes previous = null;
        int[] recoded = {};
        int at = 0;
        for (Piece piece : pieces) {
            if (piece.vector() instanceof Dictionary part) {
                if (part.words() != previous || part.size() > recoded.length) {
                    previous = part.words();
                    recoded = table.codesOf(previous, part.size());
                }
                recode(part.codes(), recoded, codes, at, piece.rows());
            } else {
                System.arraycopy(table.codesOf((Bytes) piece.vector(), piece.rows()), 0, codes, at, piece.rows());
            }
            at += piece.rows();
        }
        return new Dictionary(codes, table.words(), table.size(), nulls);
    }

    private static void recode(int[] source, int[] recoded, int[] target, int at, int count) {
        for (int i = 0; i < count; i++) {
            target[at + i] = recoded[source[i]];
        }
    }

    private Bytes bytes() {
        List<Bytes> parts = new ArrayList<>(pieces.size());
        int[] offsets = new int[rows + 1];
        int at = 0;
        for (Piece piece : pieces) {
            parts.add(Vectors.plain(piece.vector(), piece.rows()));
            appendOffsets(parts.getLast().offsets(), piece.rows(), offsets, at);
            at += piece.rows();
        }
        byte[] data = new byte[offsets[rows]];
        at = 0;
        for (int i = 0; i < parts.size(); i++) {
            Bytes part = parts.get(i);
            int end = at + pieces.get(i).rows();
            System.arraycopy(part.data(), part.offsets()[0], data, offsets[at], offsets[end] - offsets[at]);
            at = end;
        }
        return new Bytes(data, offsets, nulls);
    }

    private Lists lists() {
        List<Piece> elements = new ArrayList<>(pieces.size());
        int[] offsets = new int[rows + 1];
        int at = 0;
        for (Piece piece : pieces) {
            Lists part = (Lists) piece.vector();
            appendOffsets(part.offsets(), piece.rows(), offsets, at);
            at += piece.rows();
            int first = part.offsets()[0];
            int count = part.offsets()[piece.rows()] - first;
            elements.add(new Piece(first == 0 ? part.elements() : Vectors.slice(part.elements(), first, count), count));
        }
        return new Lists(offsets, of(elements), nulls);
    }

    private static void appendOffsets(int[] source, int count, int[] target, int at) {
        int shift = target[at] - source[0];
        Vectors.arrayLength((long) shift + source[count]);
        for (int i = 1; i <= count; i++) {
            target[at + i] = source[i] + shift;
        }
    }

    private Structs structs(int fieldCount) {
        List<Vector> fields = new ArrayList<>(fieldCount);
        for (int i = 0; i < fieldCount; i++) {
            int field = i;
            fields.add(of(pieces.stream()
                    .map(piece -> new Piece(((Structs) piece.vector()).fields().get(field), piece.rows()))
                    .toList()));
        }
        return new Structs(fields, nulls);
    }
}
