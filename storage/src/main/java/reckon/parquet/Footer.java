package reckon.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reckon.columns.Vector;

/**
 * What a Parquet file says of itself.
 *
 * @param columns the top-level ones
 * @param groups the first of its {@code groupCount} row groups, as many as were asked for
 */
public record Footer(List<ParquetColumn> columns, long rows, int groupCount, List<RowGroup> groups) {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int TRAILER_BYTES = 8;
    private static final int FIRST_READ_BYTES = 16 << 10;
    private static final int MAX_BYTES = 512 << 20;

    /** @param chunks one for each leaf of the schema */
    public record RowGroup(long rows, List<Chunk> chunks) {
        /** The stored bytes of a column, with those of its children. */
        public List<ByteRange> ranges(ParquetColumn column) {
            List<ByteRange> ranges = new ArrayList<>(column.leaves());
            for (int leaf = 0; leaf < column.leaves(); leaf++) {
                ranges.add(chunks.get(column.firstLeaf() + leaf).range());
            }
            return ranges;
        }

        /** The least and the greatest value of a column, if the footer has them. */
        public Optional<Vector> bounds(ParquetColumn column) {
            return Optional.ofNullable(column.flat())
                    .flatMap(chunks.get(column.firstLeaf()).bounds()::of);
        }

        public long uncompressedBytes(ParquetColumn column) {
            return chunks.subList(column.firstLeaf(), column.firstLeaf() + column.leaves()).stream()
                    .mapToLong(Chunk::uncompressedBytes)
                    .sum();
        }
    }

    /** The pages of one leaf column in one row group. */
    public record Chunk(int codec, ByteRange range, Bounds bounds, long uncompressedBytes) {}

    /** The end of the file, from the footer's first byte. */
    public static byte[] bytesOf(RandomAccess file) {
        long size = file.size();
        if (size < MAGIC.length + TRAILER_BYTES) {
            throw new MalformedParquetException("it has only " + size + " bytes");
        }
        int tailBytes = (int) Math.min(size, FIRST_READ_BYTES);
        byte[] tail = file.read(size - tailBytes, tailBytes);
        if (!Arrays.equals(tail, tailBytes - MAGIC.length, tailBytes, MAGIC, 0, MAGIC.length)) {
            throw new MalformedParquetException("it does not end in PAR1, so it is cut short, encrypted or no Parquet");
        }
        long length = Integer.toUnsignedLong(ByteCursor.intAt(tail, tailBytes - TRAILER_BYTES)) + TRAILER_BYTES;
        if (length > Math.min(MAX_BYTES, size - MAGIC.length)) {
            throw new MalformedParquetException("its footer claims " + length + " bytes");
        }
        return length <= tailBytes
                ? Arrays.copyOfRange(tail, tailBytes - (int) length, tailBytes)
                : file.read(size - length, (int) length);
    }

    /** Stops after {@code maxGroups} row groups, which are nearly all of a footer. */
    public static Footer parse(byte[] bytes, int maxGroups) {
        try {
            return parse(new Thrift(bytes, bytes.length - TRAILER_BYTES), maxGroups);
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new MalformedParquetException("its footer is damaged: " + e.getMessage(), e);
        }
    }

    private static Footer parse(Thrift thrift, int maxGroups) {
        List<ParquetColumn> columns = List.of();
        long rows = -1;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 2 -> columns = SchemaParser.parse(thrift);
                case 3 -> rows = thrift.zigzag();
                case 4 -> {
                    if (!columns.isEmpty() && rows >= 0) {
                        return withGroups(columns, rows, thrift, maxGroups);
                    }
                    thrift.skip();
                }
                default -> thrift.skip();
            }
        }
        throw new MalformedParquetException("its footer lacks columns, a row count or row groups");
    }

    private static Footer withGroups(List<ParquetColumn> columns, long rows, Thrift thrift, int maxGroups) {
        int leaves = columns.getLast().firstLeaf() + columns.getLast().leaves();
        int count = thrift.list();
        List<RowGroup> groups = new ArrayList<>();
        long groupRows = 0;
        while (groups.size() < Math.min(count, maxGroups)) {
            groups.add(rowGroup(thrift, leaves));
            groupRows += groups.getLast().rows();
        }
        if (groups.size() == count && groupRows != rows) {
            throw new MalformedParquetException("it claims " + rows + " rows, but its row groups have " + groupRows);
        }
        return new Footer(columns, rows, count, groups);
    }

    private static RowGroup rowGroup(Thrift thrift, int leaves) {
        List<Chunk> chunks = new ArrayList<>(leaves);
        long rows = -1;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> {
                    for (int left = thrift.list(); left > 0; left--) {
                        addChunk(thrift, chunks);
                    }
                }
                case 3 -> rows = thrift.zigzag();
                default -> thrift.skip();
            }
        }
        if (rows < 0 || chunks.size() != leaves) {
            throw new MalformedParquetException("a row group does not match its schema");
        }
        return new RowGroup(rows, chunks);
    }

    private static void addChunk(Thrift thrift, List<Chunk> chunks) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> {
                    if (!thrift.string().isEmpty()) {
                        throw new MalformedParquetException("its columns lie in other files");
                    }
                }
                case 3 -> chunks.add(chunk(thrift));
                default -> thrift.skip();
            }
        }
    }

    private static Chunk chunk(Thrift thrift) {
        int codec = 0;
        long uncompressed = 0;
        long length = 0;
        long data = 0;
        long dictionary = 0;
        Bounds bounds = Bounds.NONE;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 4 -> codec = thrift.integer();
                case 6 -> uncompressed = thrift.zigzag();
                case 7 -> length = thrift.zigzag();
                case 9 -> data = thrift.zigzag();
                case 11 -> dictionary = thrift.zigzag();
                case 12 -> {
                    bounds = new Bounds(thrift.bytes, thrift.position);
                    thrift.skip();
                }
                default -> thrift.skip();
            }
        }
        // Some writers give the offset 0 for a page that does not exist.
        long start = dictionary > 0 && (dictionary < data || data == 0) ? dictionary : data;
        if (start < 0 || length < 0) {
            throw new MalformedParquetException("a column has a negative offset or size");
        }
        return new Chunk(codec, new ByteRange(start, Math.addExact(start, length)), bounds, uncompressed);
    }
}
