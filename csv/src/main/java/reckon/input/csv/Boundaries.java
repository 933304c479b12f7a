package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import reckon.parquet.ByteRange;
import reckon.parquet.RandomAccess;

/**
 * Finds where a plain CSV file can be cut without reading what comes before. A line break is taken only if it cannot lie
 * inside quotes: if it did, the next lone quote would close the field, so a delimiter or line end would follow it, and
 * within the longest line allowed. Both neighbours of a cut find the same place. In a file that breaks those rules the
 * piece before the cut ends inside quotes, and fails.
 */
final class Boundaries {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MOST_FORESEEN_BYTES = 2 << 20;

    private final RandomAccess file;
    private final Syntax syntax;
    private final int firstRecord;
    private byte[] block = {};
    private long blockStart;

    Boundaries(RandomAccess file, CsvDialect dialect) {
        this.file = file;
        syntax = dialect.syntax();
        firstRecord = dialect.firstRecord();
    }

    /** What {@link #startOf} will most likely read for these pieces. Without quotes, that is a longest line. */
    List<ByteRange> searchedFor(IntStream wanted, int pieces) {
        int bytes = Math.min(syntax.maxLineBytes(), MOST_FORESEEN_BYTES) + BLOCK_BYTES;
        return wanted.filter(piece -> piece != 0 && piece != pieces)
                .mapToLong(piece -> roughStartOf(piece, pieces))
                .mapToObj(start -> new ByteRange(start, start + bytes))
                .toList();
    }

    private long roughStartOf(int piece, int pieces) {
        return Math.max(firstRecord - 1, file.size() * piece / pieces);
    }

    /** Where a piece starts. Piece number {@code pieces} starts at the file's end. */
    long startOf(int piece, int pieces) {
        if (piece == 0 || piece == pieces) {
            return piece == 0 ? 0 : file.size();
        }
        long candidate = afterLineBreak(roughStartOf(piece, pieces));
        for (long quote = closingQuote(candidate); quote >= 0; quote = closingQuote(candidate)) {
            candidate = afterLineBreak(quote);
        }
        return candidate;
    }

    private long afterLineBreak(long from) {
        long at = from;
        while (at < file.size() && byteAt(at) != syntax.lineEnd()) {
            at++;
        }
        return Math.min(file.size(), at + 1);
    }

    /** The quote that would end a field that is open here, or -1 if no field can be. */
    private long closingQuote(long from) {
        int quote = syntax.quote();
        long end = Math.min(file.size(), from + syntax.maxLineBytes());
        long at = from;
        while (at < end && (byteAt(at) != quote || byteAt(at + 1) == quote)) {
            at += byteAt(at) == quote ? 2 : 1;
        }
        int next = byteAt(at + 1);
        boolean ends = next == syntax.delimiter().getBytes(UTF_8)[0] || next == '\n' || next == '\r' || next == ' ';
        return at < end && ends ? at : -1;
    }

    private int byteAt(long offset) {
        if (offset >= file.size()) {
            return '\n';
        }
        if (offset < blockStart || offset >= blockStart + block.length) {
            blockStart = offset;
            block = file.read(offset, (int) Math.min(BLOCK_BYTES, file.size() - offset));
        }
        return block[(int) (offset - blockStart)];
    }
}
