package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.columns.Queries;
import reckon.input.format.FileRows;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.NoRows;
import reckon.input.format.PieceTest;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.Sampler;
import reckon.input.format.StoredColumn;
import reckon.input.lines.RejectRows;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.text.UsualValues;
import reckon.parquet.ByteRange;
import reckon.parquet.Workspace;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Split;
import reckon.plan.Type;

/** The pieces of a pinned file. No value can hold a line feed, so it can be cut after any. */
final class JsonPieces implements Pieces {
    private static final int SEARCH_BYTES = 16 << 10;
    private static final int MAX_SAMPLE_BYTES = 8 << 20;

    private final Pin pin;
    private final OpenFile stored;
    private final TextFile file;
    private final JsonDialect dialect;

    JsonPieces(Pin pin, OpenFile stored) {
        this.pin = pin;
        this.stored = stored;
        if (!stored.isVersioned()) {
            pin.requireVersion(stored, Fingerprint.ofText(stored));
        }
        file = new TextFile(stored, "UTF-8");
        dialect = JsonDialect.of(pin.layout());
    }

    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        if (pin.file().rows() == 0) {
            return new NoRows();
        }
        ByteRange range = new ByteRange(startOf(split.firstPiece()), startOf(split.endPiece()));
        return dialect.rejects() == JsonDialect.Rejects.LIST
                ? new RejectRows(
                        pin.file().path(),
                        file.lines((byte) '\n'),
                        wanted,
                        rejected -> new JsonRows(file, range, pin, List.of(), queries, rejected))
                : new JsonRows(file, range, pin, wanted, queries, _ -> {});
    }

    private long startOf(int piece) {
        long at = stored.size() * piece / pin.file().pieces();
        while (piece > 0 && at < stored.size()) {
            byte[] block = stored.read(at, (int) Math.min(SEARCH_BYTES, stored.size() - at));
            int end = UsualValues.indexOf(block, 0, block.length, (byte) '\n');
            if (end < block.length) {
                return at + end + 1;
            }
            at += block.length;
        }
        return at;
    }

    /** DuckDB gets each value under its position, since it would mind a key's case. */
    @Override
    public String firstRows(int piece, int rows, List<Integer> wanted, Path spare) {
        ByteArrayOutputStream sample = new ByteArrayOutputStream();
        if (dialect.rejects() != JsonDialect.Rejects.LIST) {
            double textBytes = pin.file().bytes() * (file.isPlain() ? 1.2 : 20.0);
            int bytes = (int) Math.min(
                    MAX_SAMPLE_BYTES,
                    4096 + textBytes * rows / Math.max(1, pin.file().rows()));
            Records records = new Records(new TextBuffer(file.head(startOf(piece), bytes), 0), dialect.names());
            for (int left = rows; left > 0 && records.advance(); left -= records.rows()) {
                for (int row = 0; row < Math.min(left, records.rows()); row++) {
                    write(records, row, wanted, sample);
                }
            }
        }
        return Sampler.tableOfJson(
                sample.toByteArray(),
                Lists.map(
                        pin.layout().fields(),
                        field -> field.type().children().isEmpty() ? Type.VARCHAR : field.type()),
                spare);
    }

    private void write(Records records, int row, List<Integer> wanted, ByteArrayOutputStream sample) {
        sample.writeBytes("{\"_\":0".getBytes(UTF_8));
        for (int position : wanted) {
            Spans values = records.column(position);
            if (values.has(row)) {
                sample.writeBytes((",\"c" + position + "\":").getBytes(UTF_8));
                sample.write(records.text(), values.start(row), values.end(row) - values.start(row));
            } else {
                Optional.ofNullable(pin.folderKeys()
                                .get(Layout.keyOf(
                                        dialect.columns().get(position).name())))
                        .flatMap(spelled -> FolderKeys.exactText(spelled, Type.VARCHAR))
                        .ifPresent(text -> sample.writeBytes(
                                (",\"c" + position + "\":" + Json.TEXT.writeValueAsString(text)).getBytes(UTF_8)));
            }
        }
        sample.writeBytes("}\n".getBytes(UTF_8));
    }
}
