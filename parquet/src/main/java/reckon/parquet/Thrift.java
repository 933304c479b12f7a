package reckon.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Thrift's compact protocol, read field by field so that nothing is built for the fields that we pass over:
 *
 * <pre>for (int id = thrift.field(0); id != 0; id = thrift.field(id)) { ...read the value, or skip()... }</pre>
 */
final class Thrift extends ByteCursor {
    private static final int TRUE = 1;
    private static final int FALSE = 2;
    private static final int BYTE = 3;
    private static final int I16 = 4;
    private static final int I32 = 5;
    private static final int I64 = 6;
    private static final int DOUBLE = 7;
    private static final int BINARY = 8;
    private static final int LIST = 9;
    private static final int SET = 10;
    private static final int MAP = 11;
    private static final int STRUCT = 12;
    private static final int MAX_DEPTH = 32;

    private int type;

    Thrift(byte[] bytes, int end) {
        super(bytes, 0, end);
    }

    /** The id of the struct's next field, or 0 at its end. */
    int field(int previousId) {
        int header = unsignedByte();
        type = header & 0xf;
        if (header == 0) {
            return 0;
        }
        return header >= 0x10 ? previousId + (header >> 4) : integer();
    }

    boolean bool() {
        return type == TRUE;
    }

    int integer() {
        return Math.toIntExact(zigzag());
    }

    String string() {
        int length = Math.toIntExact(varint());
        return new String(bytes, take(length), length, UTF_8);
    }

    byte[] binary() {
        int start = take(varint());
        return Arrays.copyOfRange(bytes, start, position);
    }

    /** The number of elements of a list, which follow. */
    int list() {
        int header = unsignedByte();
        type = header & 0xf;
        long size = header >> 4 == 0xf ? varint() : header >> 4;
        if (size < 0 || size > end - position) {
            throw new IndexOutOfBoundsException("a list is longer than the data");
        }
        return (int) size;
    }

    /** Passes over the value of the current field. */
    void skip() {
        skip(type, 0);
    }

    /** Passes over an element of a list of structs. */
    void skipStruct() {
        skip(STRUCT, 0);
    }

    /** Thrift's rule is to pass over a field of another type than expected, as forks have used some numbers otherwise. */
    long numberOr(long absent) {
        if (type == I32 || type == I64) {
            return zigzag();
        }
        skip();
        return absent;
    }

    private void skip(int valueType, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedParquetException("its metadata is nested too deeply");
        }
        switch (valueType) {
            case TRUE, FALSE -> {}
            case BYTE -> take(1);
            case I16, I32, I64 -> varint();
            case DOUBLE -> take(Double.BYTES);
            case BINARY -> take(varint());
            case LIST, SET -> {
                int size = list();
                int elementType = type <= FALSE ? BYTE : type;
                for (int i = 0; i < size; i++) {
                    skip(elementType, depth + 1);
                }
            }
            case MAP -> {
                long size = varint();
                int types = size == 0 ? 0 : unsignedByte();
                for (long i = 0; i < size; i++) {
                    skip(Math.max(BYTE, types >> 4), depth + 1);
                    skip(Math.max(BYTE, types & 0xf), depth + 1);
                }
            }
            case STRUCT -> {
                for (int id = field(0); id != 0; id = field(id)) {
                    skip(type, depth + 1);
                }
            }
            default -> throw new MalformedParquetException("its metadata has a field of the unknown type " + valueType);
        }
    }
}
