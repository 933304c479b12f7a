package reckon.input.avro;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;
import reckon.parquet.LegacyCalendar;
import reckon.plan.ReckonException;

/**
 * The records of the blocks whose leading markers start in a range of one file. Avro's reader ends without a word at a block that is
 * cut short or empty, so its end counts only where the range has one.
 */
final class Container {
    private static final int MARKER_BYTES = DataFileConstants.SYNC_SIZE;
    /** Its two numbers, what any codec makes of nothing, and its marker. */
    private static final int MOST_EMPTY_BLOCK_BYTES = 80;

    private static final int SEARCH_BYTES = 64 << 10;
    /** A block is unpacked whole, which a sample is not worth beyond these. */
    private static final int MOST_SAMPLED_BYTES = 4 << 20;

    private static final int MOST_SAMPLED_ROWS = 200_000;

    private final OpenFile file;
    private final StoredInput input;
    private final byte[] marker;
    private final long end;
    private final DataFileReader<Object> reader;
    private ValueReader record = _ -> {};

    private interface Step<T> {
        T run() throws IOException;
    }

    /** @param readsAll whether to fetch all of the range ahead */
    Container(OpenFile file, ByteRange range, boolean readsAll) {
        this.file = file;
        end = range.end();
        byte[] magic = DataFileConstants.MAGIC;
        input = new StoredInput(file, range, readsAll);
        if (file.size() < magic.length || !Arrays.equals(file.read(0, magic.length), magic)) {
            throw new ReckonException(
                    DATA, "it is no Avro container file, which starts with its schema. Single messages have none.");
        }
        reader = guarded(() -> new DataFileReader<>(input, new DatumReader<>() {
            @Override
            public void setSchema(Schema schema) {}

            @Override
            public Object read(@Nullable Object reuse, Decoder in) throws IOException {
                record.read(in);
                return this;
            }
        }));
        marker = file.read(reader.previousSync() - MARKER_BYTES, MARKER_BYTES);
        if (range.start() > 0) {
            var _ = guarded(() -> skipTo(range.start(), end));
        }
    }

    /** Goes behind the first marker that starts in these bytes, or else to the file's end. Avro's own search reads byte by byte, and without a limit. */
    private long skipTo(long from, long to) throws IOException {
        long limit = Math.min(file.size(), to + MARKER_BYTES - 1);
        long found = file.size();
        byte[] window = new byte[SEARCH_BYTES];
        int filled = 0;
        input.seek(from);
        while (input.tell() < limit) {
            filled += input.read(window, filled, (int) Math.min(window.length - filled, limit - input.tell()));
            int at = 0;
            while (at + MARKER_BYTES <= filled
                    && (window[at] != marker[0]
                            || !Arrays.equals(window, at, at + MARKER_BYTES, marker, 0, MARKER_BYTES))) {
                at++;
            }
            filled -= at;
            if (filled >= MARKER_BYTES) {
                found = input.tell() - filled + MARKER_BYTES;
                break;
            }
            System.arraycopy(window, at, window, 0, filled);
        }
        reader.seek(found);
        return found;
    }

    LegacyCalendar calendar() {
        return LegacyCalendar.of(reader::getMetaString);
    }

    /** Of a range that has not been read, whether it starts with a block that is small enough for a sample. */
    boolean startsSmall() {
        long first = reader.previousSync();
        return file.size() - first > MARKER_BYTES
                && guarded(() -> {
                    BinaryDecoder numbers = numbersAt(first);
                    return numbers.readLong() <= MOST_SAMPLED_ROWS && numbers.readLong() <= MOST_SAMPLED_BYTES;
                });
    }

    /** A block starts with its count of records and of bytes. */
    private BinaryDecoder numbersAt(long block) {
        return DecoderFactory.get().binaryDecoder(file.read(block, MARKER_BYTES), null);
    }

    Schema schema() {
        return reader.getSchema();
    }

    /** Of a whole file that has not been read: an estimate by its first block, which is 0 only if it has none. */
    long rows() {
        long first = reader.previousSync();
        if (!Arrays.equals(marker, file.read(file.size() - MARKER_BYTES, MARKER_BYTES))) {
            throw damaged("it does not end with its marker", null);
        }
        if (first == file.size()) {
            return 0;
        }
        BinaryDecoder numbers = numbersAt(first);
        return guarded(() -> {
            double rows = (double) numbers.readLong();
            double share = (numbers.readLong() + MARKER_BYTES) / (double) (file.size() - first);
            return Math.clamp(Math.round(rows / share), 1, file.size() * 1000);
        });
    }

    /** Has so many records read, and returns how many there were. */
    int read(int most, ValueReader each) {
        record = each;
        return guarded(() -> {
            int rows = 0;
            while (rows < most && !reader.pastSync(end)) {
                if (reader.hasNext()) {
                    var _ = reader.next(null);
                    rows++;
                } else {
                    passEmptyBlock();
                }
            }
            return rows;
        });
    }

    private void passEmptyBlock() throws IOException {
        long start = reader.previousSync();
        if (file.read(start, 1)[0] != 0
                || skipTo(start, start + MOST_EMPTY_BLOCK_BYTES) - start > MOST_EMPTY_BLOCK_BYTES) {
            throw damaged("the block at byte " + start + " is not whole", null);
        }
    }

    /** The store's own failures are none of these. */
    private static <T> T guarded(Step<T> step) {
        try {
            return step.run();
        } catch (IOException
                | AvroRuntimeException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | UnsupportedOperationException e) {
            // The library closes a stream that fails, and then adds the error to itself.
            if (e.getCause() instanceof OutOfMemoryError lack) {
                throw lack;
            }
            if (String.valueOf(e.getMessage())
                    .matches("(?s)(Buffer|Decompressed) size .* exceeds maximum allowed size.*")) {
                throw new ReckonException(
                        ReckonException.Kind.MEMORY,
                        "one of its Avro blocks is too large to unpack in a worker's memory. Give the workers more, or have the sender write smaller blocks.",
                        e);
            }
            throw damaged(e.getMessage() == null ? "it ends too early" : e.getMessage(), e);
        }
    }

    private static ReckonException damaged(String how, @Nullable Exception cause) {
        return new ReckonException(DATA, "its Avro data is damaged or cut short: " + how + ".", cause);
    }
}
