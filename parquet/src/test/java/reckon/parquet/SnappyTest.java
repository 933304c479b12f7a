package reckon.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each of our ways to decode, against a library's decoder and against the format's plain meaning. */
class SnappyTest {
    private enum Way {
        NUMBERS,
        TEXT,
        VECTORS_BY_BLOCKS,
        VECTORS_BY_SIXTEENS,
        VECTORS_BY_STEPS,
        NUMBERS_BY_BLOCKS,
        NUMBERS_BY_SIXTEENS,
        NUMBERS_BY_STEPS
    }

    private final Random random = new Random(11);
    /** As a thread keeps its own, with the last page's lists in it. */
    private final Map<Way, SnappyMoves> kept = new EnumMap<>(Way.class);

    @BeforeAll
    static void loadVectors() {
        assertThat(VectorApi.load()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void restoresLiteralsAndCopiesOfEveryLengthAndDistance(Way way) {
        for (int trial = 0; trial < 1500; trial++) {
            byte[] plain = repetitive(trial % 100 == 0 ? 200_000 : trial);
            assertThat(ours(compress(plain), plain.length, way)).isEqualTo(plain);
        }
    }

    @ParameterizedTest
    @EnumSource
    void restoresSortedNumbersAndReadsThemExactlyWhenDamaged(Way way) {
        for (int trial = 0; trial < 600; trial++) {
            byte[] plain = sorted(trial % 100 == 0 ? 60_000 : 1 + trial);
            byte[] stored = compress(plain);
            assertThat(ours(stored, plain.length, way)).isEqualTo(plain);
            stored[random.nextInt(stored.length)] ^= (byte) (1 << random.nextInt(8));
            plainly(stored, plain.length)
                    .ifPresentOrElse(
                            expected ->
                                    assertThat(ours(stored, plain.length, way)).isEqualTo(expected),
                            () -> assertThatThrownBy(() -> ours(stored, plain.length, way))
                                    .isInstanceOfAny(MalformedParquetException.class, IndexOutOfBoundsException.class));
        }
    }

    private byte[] sorted(int values) {
        byte[] bytes = new byte[values * Long.BYTES];
        int repeats = 1 << random.nextInt(5);
        long step = 2L << random.nextInt(36);
        long value = random.nextLong() >>> random.nextInt(64);
        for (int at = 0; at < bytes.length; at += Long.BYTES) {
            value += random.nextInt(repeats) == 0 ? random.nextLong(1, step) : 0;
            ByteCursor.putLong(bytes, at, value);
        }
        return bytes;
    }

    @ParameterizedTest
    @EnumSource
    void readsTagsThatOurCompressorNeverWrites(Way way) {
        for (int trial = 0; trial < 300; trial++) {
            int length = trial % 30 == 0 ? 150_000 : 20 * trial + 1;
            byte[] stored = anyTags(length);
            byte[] theirs = new byte[length];
            new SnappyJavaDecompressor().decompress(stored, 0, stored.length, theirs, 0, length);
            assertThat(plainly(stored, length)).contains(theirs);
            assertThat(ours(stored, length, way)).isEqualTo(theirs);
        }
    }

    @ParameterizedTest
    @EnumSource
    void refusesDamagedDataOrReadsItExactly(Way way) {
        int refused = 0;
        for (int trial = 0; trial < 6000; trial++) {
            int length = 1 + random.nextInt(trial % 4 == 0 ? 9000 : 900);
            byte[] whole = trial % 2 == 0 ? anyTags(length) : compress(repetitive(length));
            byte[] stored = Arrays.copyOf(whole, trial % 10 == 0 ? 1 + random.nextInt(2 * whole.length) : whole.length);
            stored[random.nextInt(stored.length)] ^=
                    (byte) (trial % 3 == 0 ? random.nextInt() : 1 << random.nextInt(8));
            Optional<byte[]> expected = plainly(stored, length);
            if (expected.isPresent()) {
                assertThat(ours(stored, length, way)).isEqualTo(expected.get());
                assertThat(asPage(stored, length, way)).isEqualTo(expected.get());
            } else {
                assertThatThrownBy(() -> ours(stored, length, way))
                        .isInstanceOfAny(MalformedParquetException.class, IndexOutOfBoundsException.class);
                assertThatThrownBy(() -> asPage(stored, length, way)).isInstanceOf(MalformedParquetException.class);
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 5000);
    }

    /** Mostly short tags, as vectors need, with a share of all the others that differs from call to call. */
    private byte[] anyTags(int length) {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        for (int rest = length; rest > 0; rest >>= 7) {
            stored.write(rest > 127 ? rest | 128 : rest);
        }
        int rarity = 2 << random.nextInt(12);
        int longest = 1 << random.nextInt(7);
        for (int written = 0, size; written < length; written += size) {
            boolean rare = random.nextInt(rarity) == 0;
            size = Math.min(length - written, 1 + random.nextInt(rare ? 64 : longest));
            if (written == 0 || random.nextBoolean()) {
                int lengthBytes = size > 60 || (rare && random.nextBoolean()) ? 1 + random.nextInt(4) : 0;
                write(stored, (lengthBytes == 0 ? size - 1 : 59 + lengthBytes) << 2, size - 1, lengthBytes);
                random.ints(size).forEach(stored::write);
                continue;
            }
            int distance = 1 + random.nextInt(Math.min(written, 2 << random.nextInt(17)));
            if (rare) {
                write(stored, (size - 1) << 2 | 3, distance, 4);
            } else if (size >= 4 && size < 12 && distance < 2048) {
                write(stored, distance >> 8 << 5 | (size - 4) << 2 | 1, distance, 1);
            } else {
                write(stored, (size - 1) << 2 | 2, Math.min(distance, 0xffff), 2);
            }
        }
        return stored.toByteArray();
    }

    private static void write(ByteArrayOutputStream stored, int tag, int number, int bytes) {
        stored.write(tag);
        for (int i = 0; i < bytes; i++) {
            stored.write(number >> (8 * i));
        }
    }

    /** A byte at a time, with the arrays' bounds for checks. Empty if it is not Snappy of that length. */
    private static Optional<byte[]> plainly(byte[] stored, int length) {
        ByteCursor input = new ByteCursor(stored, 0, stored.length);
        byte[] output = new byte[length];
        int written = 0;
        try {
            boolean valid = input.varint() == length;
            while (valid && input.position < input.end) {
                int tag = input.unsignedByte();
                int kind = tag & 3;
                long size = kind == 1 ? (tag >> 2 & 7) + 4 : (tag >> 2) + 1;
                size = kind == 0 && size > 60 ? input.littleEndian((int) size - 60) + 1 : size;
                long distance = input.littleEndian(kind == 3 ? 4 : kind) + (kind == 1 ? tag >> 5 << 8 : 0);
                valid = kind == 0 || (distance > 0 && distance <= written);
                for (; valid && size > 0; size--, written++) {
                    output[written] = kind == 0 ? (byte) input.unsignedByte() : output[written - (int) distance];
                }
            }
            return valid && written == length ? Optional.of(output) : Optional.empty();
        } catch (IndexOutOfBoundsException | MalformedParquetException _) {
            return Optional.empty();
        }
    }

    private byte[] repetitive(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        int longest = 2 << random.nextInt(7);
        for (int at = 1; at < length; at += random.nextInt(longest)) {
            int distance = 1 + random.nextInt(Math.min(at, 2 << random.nextInt(15)));
            for (int end = Math.min(length, at + 4 + random.nextInt(longest)); at < end; at++) {
                bytes[at] = bytes[at - distance];
            }
        }
        return bytes;
    }

    private static byte[] compress(byte[] plain) {
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(plain.length)];
        return Arrays.copyOf(stored, compressor.compress(plain, 0, plain.length, stored, 0, stored.length));
    }

    private static byte[] asPage(byte[] stored, int length, Way way) {
        byte[] target = new byte[length];
        Codecs.decompress(1, new ByteCursor(stored, 0, stored.length), target, 0, length, way == Way.NUMBERS);
        return target;
    }

    private int inPieces(byte[] stored, Function<byte[], Snappy> decoder) {
        byte[] piece = new byte[2 * Snappy.MOST_LEFT_BYTES + random.nextInt(1 << random.nextInt(15))];
        Snappy snappy = decoder.apply(piece);
        for (int at = 0, end = 0; end < stored.length; ) {
            end = Math.min(stored.length, at + piece.length);
            System.arraycopy(stored, at, piece, 0, end - at);
            at += snappy.decode(0, end - at, end == stored.length);
            assertThat(end - at).isBetween(0, Snappy.MOST_LEFT_BYTES);
        }
        return snappy.produced();
    }

    /** Bytes lie around the input and the output, as in a page, and the room after the output varies. */
    private byte[] ours(byte[] stored, int length, Way way) {
        byte[] input = new byte[5 + stored.length + random.nextInt(3) * 100];
        System.arraycopy(stored, 0, input, 5, stored.length);
        byte[] before = {1, 2, 3};
        byte[] target = Arrays.copyOf(before, 3 + length + random.nextInt(5) * SnappyMoves.STRETCH_BYTES / 2);
        ByteCursor cursor = new ByteCursor(input, 5, 5 + stored.length);
        SnappyMoves moves = way == Way.NUMBERS || way == Way.TEXT
                ? null
                : kept.computeIfAbsent(way, _ -> new SnappyMoves(way.name().endsWith("BLOCKS")));
        boolean numbers = way.name().startsWith("NUMBERS");
        if (moves != null) {
            moves.choice(numbers).record(!way.name().endsWith("STEPS"));
            for (int looks = random.nextInt(200); looks > 0; looks--) {
                var _ = moves.choice(numbers).isHeatDue();
            }
        }
        int produced = random.nextBoolean()
                ? Snappy.decompress(cursor, target, 3, length, numbers, moves)
                : inPieces(stored, piece -> new Snappy(piece, target, 3, length, numbers, moves));
        if (produced != length) {
            throw new MalformedParquetException("it has another length");
        }
        assertThat(Arrays.copyOf(target, 3)).isEqualTo(before);
        return Arrays.copyOfRange(target, 3, 3 + length);
    }
}
