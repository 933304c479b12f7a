package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import reckon.input.lines.TextFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Origin;
import reckon.input.text.DayOrder;
import reckon.input.text.PointDoubt;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

/**
 * What the start of one file shows. Every file has its own, so none is read by the looks of another.
 *
 * @param rows an estimate, but 0 only if it is sure
 * @param glimpse a hash of the start of its text
 */
public record CsvOutline(CsvDialect dialect, long rows, int pieces, long glimpse) {
    private static final int HEAD_BYTES = 32 << 10;
    private static final int MAX_HEAD_BYTES = 8 << 20;
    private static final int ENOUGH_ROWS = 2;
    private static final long PIECE_BYTES = 32 << 20;

    public static CsvOutline of(OpenFile stored, CsvOptions options) {
        TextFile file = new TextFile(stored, options.rules().encoding());
        for (int bytes = HEAD_BYTES; ; bytes *= 16) {
            TextFile.Head head = file.head(0, bytes);
            Optional<CsvDialect> found = TableStart.find(head, options);
            if (found.isPresent()) {
                CsvDialect dialect = found.get();
                HeadRecords records = new HeadRecords(head, dialect, dialect.firstRecord());
                if (records.lines() >= ENOUGH_ROWS || head.isWhole() || bytes >= MAX_HEAD_BYTES) {
                    if (options.storesRejects() && head.isWhole()) {
                        checkIsData(dialect, records);
                    }
                    boolean cut = file.isPlain() && dialect.canBeCut();
                    return new CsvOutline(
                            withSpellings(dialect, head, records, options),
                            head.isWhole() ? records.lines() : (long) (Math.max(1, records.lines()) / head.share()),
                            cut ? (int) Math.max(1, Math.ceilDiv(stored.size(), PIECE_BYTES)) : 1,
                            Origin.hashOf(head.text()));
                }
            } else if (bytes >= MAX_HEAD_BYTES) {
                throw new ReckonException(DATA, "no header or record ends within its first 8 MiB.");
            }
        }
    }

    /** Else an error page would be one reject, and its depot would go unbilled. */
    private static void checkIsData(CsvDialect dialect, HeadRecords records) {
        if (dialect.header().isEmpty() && records.rows() == 0 && records.lines() > 0) {
            throw new ReckonException(
                    DATA,
                    "it has neither a header nor a line of "
                            + Plural.of(dialect.columns().size(), "field") + ".");
        }
    }

    private static CsvDialect withSpellings(
            CsvDialect dialect, TextFile.Head head, HeadRecords records, CsvOptions options) {
        IntFunction<PointDoubt> doubts = new PointEvidence(dialect, head, records, options).doubts();
        List<CsvColumn> columns = new ArrayList<>();
        for (CsvColumn column : dialect.columns()) {
            DayOrder order = DayOrder.shownBy(records.texts(columns.size()).iterator());
            columns.add(column.with(null, column.spelling().with(order, doubts.apply(columns.size()))));
        }
        return dialect.with(columns);
    }
}
