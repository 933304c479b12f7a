package reckon.parquet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import reckon.columns.Vector;

/**
 * What a Parquet file says of itself.
 *
 * @param columns the top-level ones
 * @param schema their bytes in the footer
 * @param groups the first of its {@code groupCount} row groups, as many as were asked for
 */
public record Footer(List<ParquetColumn> columns, ByteBuffer schema, long rows, int groupCount, List<RowGroup> groups) {
    /**
     * @param chunks one for each leaf of the schema
     * @param calendar known only if all row groups were asked for, since it follows them
     * @param ordered the leaves whose bounds are in the order of their type, known likewise. Other bounds mean nothing.
     */
    public record RowGroup(long rows, List<Chunk> chunks, LegacyCalendar calendar, BitSet ordered) {
        List<Chunk> chunksOf(ParquetColumn column) {
            return chunks.subList(
                    column.firstLeaf(), column.firstLeaf() + column.leaves().size());
        }

        /** The stored bytes of a column, with those of its children. */
        public List<ByteRange> ranges(ParquetColumn column) {
            List<ByteRange> ranges = new ArrayList<>(column.leaves().size());
            for (Chunk chunk : chunksOf(column)) {
                ranges.add(chunk.range());
            }
            return ranges;
        }

        /** The least and the greatest value of a column, if the footer has them. */
        public Optional<Vector> bounds(ParquetColumn column) {
            long least = calendar.agreesFrom(column.leaves().getFirst()).orElse(Long.MIN_VALUE);
            return Optional.ofNullable(column.flat())
                    .filter(_ -> ordered.get(column.firstLeaf()))
                    .flatMap(chunks.get(column.firstLeaf()).bounds()::of)
                    .filter(bounds -> !(bounds instanceof Vector.Longs longs) || longs.values()[0] >= least);
        }

        public long uncompressedBytes(ParquetColumn column) {
            return chunksOf(column).stream().mapToLong(Chunk::uncompressedBytes).sum();
        }
    }

    /**
     * The pages of one leaf column in one row group.
     *
     * @param end of the pages, or of their indexes and Bloom filter, as far as the footer tells
     */
    public record Chunk(
            int codec,
            ByteRange range,
            Bounds bounds,
            long uncompressedBytes,
            long values,
            long end,
            HeaderChecksums headers) {}

    /** Whether a reader that does not ask for the order of bounds is right all the same. All row groups must be there. */
    public boolean ordersAllBounds() {
        return groups.stream()
                .allMatch(
                        group -> group.ordered().cardinality() == group.chunks().size());
    }

    /** The end of the file, from the footer's first byte. */
    public static byte[] bytesOf(RandomAccess file) {
        return new Trailer(file).footer();
    }

    /** Stops after {@code maxGroups} row groups, which are nearly all of a footer. */
    public static Footer parse(byte[] bytes, int maxGroups) {
        try {
            return parse(new Thrift(bytes, bytes.length - Trailer.BYTES), maxGroups);
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new MalformedParquetException("its footer is damaged: " + e.getMessage(), e);
        }
    }

    private static Footer parse(Thrift thrift, int maxGroups) {
        List<ParquetColumn> columns = List.of();
        ByteBuffer schema = ByteBuffer.allocate(0);
        long rows = -1;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 2 -> {
                    int start = thrift.position;
                    columns = SchemaParser.parse(thrift);
                    schema = ByteBuffer.wrap(Arrays.copyOfRange(thrift.bytes, start, thrift.position));
                }
                case 3 -> rows = thrift.zigzag();
                case 4 -> {
                    if (!columns.isEmpty() && rows >= 0) {
                        int count = thrift.list();
                        return new Footer(
                                columns, schema, rows, count, groups(thrift, columns, rows, count, maxGroups));
                    }
                    thrift.skip();
                }
                default -> thrift.skip();
            }
        }
        throw new MalformedParquetException("its footer lacks columns, a row count or row groups");
    }

    private static List<RowGroup> groups(
            Thrift thrift, List<ParquetColumn> columns, long rows, int count, int maxGroups) {
        int leaves = columns.getLast().firstLeaf() + columns.getLast().leaves().size();
        List<RowGroup> groups = new ArrayList<>();
        long groupRows = 0;
        while (groups.size() < Math.min(count, maxGroups)) {
            groups.add(rowGroup(thrift, leaves));
            groupRows += groups.getLast().rows();
        }
        if (groups.size() < count) {
            return groups;
        }
        if (groupRows != rows) {
            throw new MalformedParquetException("it claims " + rows + " rows, but its row groups have " + groupRows);
        }
        return withWhatFollows(thrift, groups, leaves);
    }

    private static List<RowGroup> withWhatFollows(Thrift thrift, List<RowGroup> groups, int leaves) {
        LegacyCalendar calendar = LegacyCalendar.NONE;
        BitSet ordered = new BitSet();
        for (int id = thrift.field(4); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 5 -> calendar = LegacyCalendar.parse(thrift);
                case 7 -> ordered = inTypeOrder(thrift, leaves);
                default -> thrift.skip();
            }
        }
        List<RowGroup> complete = new ArrayList<>(groups.size());
        for (RowGroup group : groups) {
            complete.add(new RowGroup(group.rows(), group.chunks(), calendar, ordered));
        }
        return complete;
    }

    /** From {@code column_orders}, a union for each leaf, whose first member is TYPE_ORDER. */
    private static BitSet inTypeOrder(Thrift thrift, int leaves) {
        BitSet ordered = new BitSet();
        int count = thrift.list();
        for (int leaf = 0; leaf < count; leaf++) {
            for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
                ordered.set(leaf, id == 1 && count == leaves);
                thrift.skip();
            }
        }
        return ordered;
    }

    private static RowGroup rowGroup(Thrift thrift, int leaves) {
        List<Chunk> chunks = new ArrayList<>(leaves);
        long rows = -1;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> {
                    for (int left = thrift.list(); left > 0; left--) {
                        addChunk(thrift, chunks);
                        requireMatch(chunks.size() <= leaves);
                    }
                }
                case 3 -> rows = thrift.zigzag();
                default -> thrift.skip();
            }
        }
        requireMatch(rows >= 0 && chunks.size() == leaves);
        return new RowGroup(rows, chunks, LegacyCalendar.NONE, new BitSet());
    }

    private static void requireMatch(boolean matches) {
        if (!matches) {
            throw new MalformedParquetException("a row group does not match its schema");
        }
    }

    private static void addChunk(Thrift thrift, List<Chunk> chunks) {
        Chunk chunk = null;
        long index = 0;
        long end = 0;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> {
                    if (!thrift.string().isEmpty()) {
                        throw new MalformedParquetException("its columns lie in other files");
                    }
                }
                case 3 -> chunk = chunk(thrift);
                case 4, 6 -> index = thrift.numberOr(0);
                case 5, 7 -> end = Math.max(end, index + thrift.numberOr(0));
                default -> thrift.skip();
            }
        }
        if (chunk != null) {
            chunks.add(
                    end <= chunk.end
                            ? chunk
                            : new Chunk(
                                    chunk.codec,
                                    chunk.range,
                                    chunk.bounds,
                                    chunk.uncompressedBytes,
                                    chunk.values,
                                    end,
                                    chunk.headers));
        }
    }

    private static Chunk chunk(Thrift thrift) {
        int codec = 0;
        long uncompressed = 0;
        long values = 0;
        long length = 0;
        long data = 0;
        long dictionary = 0;
        long bloomEnd = 0;
        Bounds bounds = Bounds.NONE;
        HeaderChecksums headers = HeaderChecksums.NONE;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 4 -> codec = thrift.integer();
                case 5 -> values = thrift.zigzag();
                case 6 -> uncompressed = thrift.zigzag();
                case 7 -> length = thrift.zigzag();
                case 8 -> headers = HeaderChecksums.parse(thrift);
                case 9 -> data = thrift.zigzag();
                case 11 -> dictionary = thrift.numberOr(0);
                case 12 -> {
                    bounds = new Bounds(thrift.bytes, thrift.position);
                    thrift.skip();
                }
                case 14, 15 -> bloomEnd += thrift.numberOr(0);
                default -> thrift.skip();
            }
        }
        // Some writers give the offset 0 for a page that does not exist.
        long start = dictionary > 0 && (dictionary < data || data == 0) ? dictionary : data;
        if (start < 0 || length < 0) {
            throw new MalformedParquetException("a column has a negative offset or size");
        }
        ByteRange range = new ByteRange(start, Math.addExact(start, length));
        return new Chunk(codec, range, bounds, uncompressed, values, Math.max(range.end(), bloomEnd), headers);
    }
}
