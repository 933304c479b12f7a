package reckon.output;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.ByteOutput;
import reckon.columns.Scratch;
import reckon.columns.TextRefs;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;

/** Writes one file. Integers are stored as differences or through a dictionary, repeated strings too, and all by zstd. */
public final class ParquetWriter {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    /** Four times what DuckDB writes, since a dictionary is stored again with each. */
    private static final int ROW_GROUP_ROWS = 4 * 122_880;

    private static final int REQUIRED = 0;

    private final List<Column> columns;
    private final OutputStream out;
    private final long rowGroupBytes;
    private final List<ChunkWriter> writers;
    private final ChunkPages pages = ChunkPages.ofThisThread();
    private final BatchBuffer buffer = new BatchBuffer();
    private final List<List<Chunk>> rowGroups = new ArrayList<>();
    private long offset = MAGIC.length;
    private long rows;

    /** @param rowGroupBytes the memory at which a row group ends early */
    public ParquetWriter(List<Column> columns, OutputStream out, long rowGroupBytes) throws IOException {
        this.columns = columns;
        this.writers = Lists.map(columns, column -> new ChunkWriter(column.name(), typeOf(column)));
        this.out = out;
        this.rowGroupBytes = rowGroupBytes;
        out.write(MAGIC);
    }

    public static boolean supports(List<Column> columns) {
        return columns.stream().allMatch(column -> StoredType.of(column.type()).isPresent());
    }

    public void add(Batch batch) throws IOException {
        buffer.add(batch);
        if (buffer.rows() >= ROW_GROUP_ROWS || buffer.bytes() >= rowGroupBytes) {
            flush();
        }
    }

    /** Of the row groups that are complete. */
    public long writtenBytes() {
        return offset;
    }

    /** Writes the footer with these pairs of key and value, and returns the number of rows. */
    public long finish(SortedMap<String, String> notes) throws IOException {
        flush();
        ByteOutput footer = new ByteOutput();
        ThriftOutput.write(footer, file -> {
            file.int32(1, 1)
                    .structs(2, schema(), Consumer::accept)
                    .int64(3, rows)
                    .structs(4, rowGroups, ParquetWriter::describe);
            if (!notes.isEmpty()) {
                file.structs(
                        5,
                        List.copyOf(notes.entrySet()),
                        (note, pair) -> pair.string(1, note.getKey()).string(2, note.getValue()));
            }
            file.string(6, "Reckon version 1.0.0").structs(7, columns, (_, order) -> order.tag(1));
        });
        footer.fixed(footer.size(), Integer.BYTES).append(MAGIC, 0, MAGIC.length);
        out.write(footer.array(), 0, footer.size());
        return rows;
    }

    private void flush() throws IOException {
        if (buffer.rows() == 0) {
            return;
        }
        List<Chunk> rowGroup = new ArrayList<>();
        for (int column = 0; column < writers.size(); column++) {
            try (Scratch scratch = Scratch.open()) {
                rowGroup.add(write(column, scratch));
            }
            offset += rowGroup.getLast().storedBytes();
        }
        rowGroups.add(rowGroup);
        rows += buffer.rows();
        buffer.clear();
    }

    private Chunk write(int column, Scratch scratch) throws IOException {
        TextRefs texts = buffer.longTextBytes(column) == 0 ? null : buffer.texts(column);
        if (texts != null && LongTexts.areManyWords(texts, buffer.rows())) {
            buffer.drop(column);
            return writers.get(column).write(texts, buffer.rows(), pages, out, offset);
        }
        Vector values = buffer.column(column, scratch);
        buffer.drop(column);
        return writers.get(column).write(values, buffer.rows(), pages, out, offset);
    }

    private List<Consumer<ThriftOutput>> schema() {
        List<Consumer<ThriftOutput>> elements = new ArrayList<>();
        elements.add(root -> root.int32(3, REQUIRED).string(4, "schema").int32(5, columns.size()));
        for (Column column : columns) {
            elements.add(element -> typeOf(column).declare(column.name(), element));
        }
        return elements;
    }

    private static StoredType typeOf(Column column) {
        return StoredType.of(column.type()).orElseThrow();
    }

    private static void describe(List<Chunk> chunks, ThriftOutput rowGroup) {
        rowGroup.structs(1, chunks, Chunk::describe)
                .int64(2, chunks.stream().mapToLong(Chunk::plainBytes).sum())
                .int64(3, chunks.getFirst().rows())
                .int64(5, chunks.getFirst().offset())
                .int64(6, chunks.stream().mapToLong(Chunk::storedBytes).sum());
    }
}
