package reckon.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Another end for a Parquet file, which gives it one more column with the same text in every row. All bytes before the file's
 * footer stay where they are. The new column's pages follow, and then the footer with an entry more in each of its lists.
 *
 * @param keptBytes of the file, which come before the new end
 */
@SuppressWarnings("ArrayRecordComponent")
public record AddedColumn(long keptBytes, byte[] end) {
    // Thrift's types.
    private static final int I32 = 5;
    private static final int I64 = 6;
    private static final int BINARY = 8;
    private static final int LIST = 9;
    private static final int STRUCT = 12;

    // Parquet's types, pages and encodings.
    private static final int BYTE_ARRAY = 6;
    private static final int DATA_PAGE = 0;
    private static final int DICTIONARY_PAGE = 2;
    private static final int PLAIN = 0;
    private static final int RLE = 3;
    private static final int RLE_DICTIONARY = 8;

    public static AddedColumn to(RandomAccess file, String name, String value) {
        byte[] footer = new Trailer(file).footer();
        long kept = file.size() - footer.length;
        return new AddedColumn(kept, new Splice(footer, kept, name.getBytes(UTF_8), value.getBytes(UTF_8)).end());
    }

    public long fileBytes() {
        return keptBytes + end.length;
    }

    /** Thrift's compact protocol. A field is given by how far its id is from that of the one before. */
    private static final class Out extends ByteArrayOutputStream {
        Out field(int step, int type) {
            write(step << 4 | type);
            return this;
        }

        Out number(int step, int type, long value) {
            return field(step, type).zigzag(value);
        }

        Out zigzag(long value) {
            return varint(value << 1 ^ value >> 63);
        }

        Out varint(long value) {
            long left = value;
            for (; left >>> 7 != 0; left >>>= 7) {
                write((int) (left | 0x80));
            }
            write((int) left);
            return this;
        }

        Out binary(byte[] bytes) {
            varint(bytes.length).writeBytes(bytes);
            return this;
        }

        Out list(int size, int type) {
            write(Math.min(size, 0xf) << 4 | type);
            return size < 0xf ? this : varint(size);
        }

        Out stop() {
            write(0);
            return this;
        }
    }

    /** Copies the footer as it reads it, but for the places where it changes. */
    private static final class Splice {
        private final Thrift in;
        private final long keptBytes;
        private final byte[] name;
        private final byte[] value;
        private final Out pages = new Out();
        private final Out out = new Out();
        private int copied;

        Splice(byte[] footer, long keptBytes, byte[] name, byte[] value) {
            in = new Thrift(footer, footer.length - Trailer.BYTES);
            this.keptBytes = keptBytes;
            this.name = name;
            this.value = value;
        }

        byte[] end() {
            for (int id = in.field(0); id != 0; id = in.field(id)) {
                switch (id) {
                    case 2 -> schema();
                    case 4 -> {
                        for (int left = in.list(); left > 0; left--) {
                            rowGroup();
                        }
                    }
                    // The order of each column's bounds, which is that of its type.
                    case 7 -> passAll(lengthen()).field(1, STRUCT).stop().stop();
                    default -> in.skip();
                }
            }
            pages.writeBytes(Trailer.after(copy().toByteArray()));
            return pages.toByteArray();
        }

        private void schema() {
            int elements = lengthen();
            for (int id = in.field(0); id != 0; id = in.field(id)) {
                if (id == 5) {
                    // The root's number of children.
                    copy().zigzag(in.integer() + 1L);
                    copied = in.position;
                } else {
                    in.skip();
                }
            }
            // Required, and UTF-8.
            passAll(elements - 1)
                    .number(1, I32, BYTE_ARRAY)
                    .number(2, I32, 0)
                    .field(1, BINARY)
                    .binary(name)
                    .number(2, I32, 0)
                    .stop();
        }

        private void rowGroup() {
            int start = in.position;
            long rows = 0;
            for (int id = in.field(0); id != 0; id = in.field(id)) {
                if (id == 3) {
                    rows = in.zigzag();
                } else {
                    in.skip();
                }
            }
            in.position = start;
            for (int id = in.field(0); id != 0; id = in.field(id)) {
                if (id == 1) {
                    var _ = passAll(lengthen());
                    chunk(Math.toIntExact(rows));
                } else {
                    in.skip();
                }
            }
        }

        /** A dictionary of one value, and one run of its code, without compression. */
        private void chunk(int rows) {
            long dictionary = keptBytes + pages.size();
            byte[] entry = ByteBuffer.allocate(Integer.BYTES + value.length)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(value.length)
                    .put(value)
                    .array();
            pageOf(DICTIONARY_PAGE, entry)
                    .field(4, STRUCT)
                    .number(1, I32, 1)
                    .number(1, I32, PLAIN)
                    .stop()
                    .stop()
                    .writeBytes(entry);
            long data = keptBytes + pages.size();
            byte[] codes = new Out().varint(1).varint(2L * rows).varint(0).toByteArray();
            pageOf(DATA_PAGE, codes)
                    .field(2, STRUCT)
                    .number(1, I32, rows)
                    .number(1, I32, RLE_DICTIONARY)
                    .number(1, I32, RLE)
                    .number(1, I32, RLE)
                    .stop()
                    .stop()
                    .writeBytes(codes);
            long bytes = keptBytes + pages.size() - dictionary;
            out.number(2, I64, dictionary).field(1, STRUCT).number(1, I32, BYTE_ARRAY);
            out.field(1, LIST).list(2, I32).zigzag(PLAIN).zigzag(RLE_DICTIONARY);
            out.field(1, LIST).list(1, BINARY).binary(name);
            out.number(1, I32, 0).number(1, I64, rows).number(1, I64, bytes).number(1, I64, bytes);
            out.number(2, I64, data).number(2, I64, dictionary).stop().stop();
        }

        private Out pageOf(int kind, byte[] body) {
            return pages.number(1, I32, kind).number(1, I32, body.length).number(1, I32, body.length);
        }

        /** Reads the head of a list of structs, and writes it for one more. Returns how many follow. */
        private int lengthen() {
            var _ = copy();
            int size = in.list();
            out.list(size + 1, STRUCT);
            copied = in.position;
            return size;
        }

        private Out passAll(int structs) {
            for (int i = 0; i < structs; i++) {
                in.skipStruct();
            }
            return copy();
        }

        private Out copy() {
            out.writeBytes(Arrays.copyOfRange(in.bytes, copied, in.position));
            copied = in.position;
            return out;
        }
    }
}
