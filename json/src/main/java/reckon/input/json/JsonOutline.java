package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.List;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Origin;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/**
 * What the start of one file shows.
 *
 * @param rows an estimate, but 0 only if it is sure
 * @param glimpse a hash of the start of its text
 */
record JsonOutline(long rows, int pieces, long glimpse) {
    private static final int HEAD_BYTES = 32 << 10;
    private static final long PIECE_BYTES = 32 << 20;

    static JsonOutline of(OpenFile stored, JsonDialect dialect) {
        TextFile file = new TextFile(stored, "UTF-8");
        for (int bytes = HEAD_BYTES; ; bytes *= 8) {
            TextFile.Head head = file.head(0, bytes);
            Records records = new Records(new TextBuffer(head, 0), dialect.names());
            List<BadRecord> malformed = new ArrayList<>();
            long rows = 0;
            boolean hasColumn = false;
            while (records.advance()) {
                rows += records.rows();
                malformed.addAll(records.malformed());
                for (int i = 0;
                        !hasColumn && i < records.rows() * dialect.columns().size();
                        i++) {
                    hasColumn = records.column(i / records.rows()).has(i % records.rows());
                }
            }
            long lines = rows + malformed.size();
            if (lines == 0 && !head.isWhole() && bytes <= Records.MAX_LINE_BYTES) {
                continue;
            }
            // Else an error page would be one reject, and its depot would go unbilled.
            if (!malformed.isEmpty() && (!hasColumn || dialect.rejects() == JsonDialect.Rejects.FAIL)) {
                BadRecord first = malformed.getFirst();
                throw new ReckonException(
                        DATA,
                        "line " + head.lineAt(first.offset(), (byte) '\n') + ": " + first.cause() + "."
                                + (rows == 0 || first.offset() == 0 ? " " + JsonDialect.AS_LINES + "." : ""));
            }
            if (rows > 0 && !hasColumn) {
                throw new ReckonException(
                        DATA,
                        "no record at its start has one of the keys " + Sql.commas(dialect.names(), Sql::identifier)
                                + ". It begins with " + TextFile.shown(new String(head.text(), UTF_8))
                                + ". Declare an object that holds them as a STRUCT.");
            }
            return new JsonOutline(
                    head.isWhole() ? lines : (long) (Math.max(1, lines) / head.share()),
                    file.isPlain() ? (int) Math.max(1, Math.ceilDiv(stored.size(), PIECE_BYTES)) : 1,
                    Origin.hashOf(head.text()));
        }
    }
}
