package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;
import reckon.columns.Memory;

/** Searches a whole line for the first four bytes of a label of {@link TotalsLine}. Every row is searched, so it makes no text. */
final class LabelStarts {
    private static final long SMALL_LETTERS = 0x2020202020202020L;

    private static final int[] STARTS = Stream.of(
                    "tota", "summ", "suma", "sum ", "sum,", "sum;", "sum:", "sum|", "sum\t", "sum\n", "sum\r", "sum\"",
                    "somm", "gesa", "ebni", "raze", "celk", "итого", "Итого", "ИТОГО", "合計", "合计", "总计")
            .mapToInt(word -> ByteBuffer.wrap(word.getBytes(UTF_8))
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .getInt()
                    | (int) SMALL_LETTERS)
            .sorted()
            .toArray();

    /** By a hash of the first three bytes of a start, and of its last three. So every second place is enough to try. */
    private static final byte[] MAY_BE = new byte[1 << 14];

    private static final int STEP = 6;

    static {
        for (int start : STARTS) {
            MAY_BE[slotOf(start)] = 1;
            MAY_BE[slotOf(start >>> Byte.SIZE)] = 1;
        }
    }

    private LabelStarts() {}

    /** The buffer has spare bytes after its text. */
    static boolean anyIn(Field line) {
        for (int at = line.start; at + 3 <= line.end; at += STEP) {
            long bytes = Memory.getLong(line.text, at) | SMALL_LETTERS;
            if ((MAY_BE[slotOf(bytes)] | MAY_BE[slotOf(bytes >>> 16)] | MAY_BE[slotOf(bytes >>> 32)]) != 0
                    && startsAt(line, Math.max(line.start, at - 1), Math.min(at + STEP - 1, line.end - 3))) {
                return true;
            }
        }
        return false;
    }

    private static boolean startsAt(Field line, int from, int to) {
        for (int at = from; at < to; at++) {
            if (Arrays.binarySearch(STARTS, (int) (Memory.getLong(line.text, at) | SMALL_LETTERS)) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Of the lowest three bytes. */
    private static int slotOf(long bytes) {
        return (((int) bytes << Byte.SIZE) * 0x9E3779B1) >>> 18;
    }
}
