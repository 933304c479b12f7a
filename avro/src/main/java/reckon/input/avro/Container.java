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
import reckon.plan.ReckonException;

/**
 * The records of the blocks whose leading markers start in a range of one file. Avro's reader ends without a word at a block that is
 * cut short or empty, so its end counts only where the range has one.
 */
final class Container {
    private static final int MARKER_BYTES = DataFileConstants.SYNC_SIZE;
    /** Its two numbers, what any codec makes of nothing, and its marker. */
    private static final int MOST_EMPTY_BLOCK_BYTES = 80;

    private final OpenFile file;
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
        StoredInput input = new StoredInput(file, range, readsAll);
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
        if (range.start() > 0) {
            var _ = guarded(() -> skipTo(range.start()));
        }
    }

    private long skipTo(long offset) throws IOException {
        reader.sync(offset);
        return reader.previousSync();
    }

    Schema schema() {
        return reader.getSchema();
    }

    /** Of a whole file that has not been read: an estimate by its first block, which is 0 only if it has none. */
    long rows() {
        long first = reader.previousSync();
        if (!Arrays.equals(
                file.read(first - MARKER_BYTES, MARKER_BYTES), file.read(file.size() - MARKER_BYTES, MARKER_BYTES))) {
            throw damaged("it does not end with its marker", null);
        }
        if (first == file.size()) {
            return 0;
        }
        BinaryDecoder numbers = DecoderFactory.get().binaryDecoder(file.read(first, MARKER_BYTES), null);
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
        if (file.read(start, 1)[0] != 0 || skipTo(start) - start > MOST_EMPTY_BLOCK_BYTES) {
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
            throw damaged(e.getMessage() == null ? "it ends too early" : e.getMessage(), e);
        }
    }

    private static ReckonException damaged(String how, @Nullable Exception cause) {
        return new ReckonException(DATA, "its Avro data is damaged or cut short: " + how + ".", cause);
    }
}
