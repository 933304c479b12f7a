package reckon.input.csv;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.input.text.TextType;
import reckon.input.text.UsualValues;

/** The records in the start of some text, all at once. Bad ones are left out; it is for a scan to report them. */
final class HeadRecords {
    private final Records records;
    private final CsvDialect dialect;
    private final TextFile.Head head;
    private int badLines;

    HeadRecords(TextFile.Head head, CsvDialect dialect, int firstRecord) {
        this.dialect = dialect;
        this.head = head;
        records = new Records(dialect, new TextBuffer(head, firstRecord), _ -> badLines++);
        records.advance(Records.MAX_HEAD_FIELDS);
    }

    int rows() {
        return records.rows();
    }

    /** With the bad ones. */
    int lines() {
        return rows() + badLines;
    }

    long lineOf(int row) {
        return head.lineAt(records.offsetOf(row), dialect.syntax().lineEnd());
    }

    @Nullable
    Field field(int row, int column) {
        return records.field(row, column, dialect.columns().get(column).neverNull());
    }

    /** Whether all of a column is NULL or spelt as usual for the type. It makes no text, and so is quick. */
    boolean isUsual(int column, TextType type) {
        for (int row = 0; row < rows(); row++) {
            Field field = field(row, column);
            if (field != null && field.usual(type) == UsualValues.UNUSUAL) {
                return false;
            }
        }
        return true;
    }

    @Nullable
    String text(int row, int column) {
        Field field = field(row, column);
        return field == null ? null : field.toString();
    }

    /** Without NULLs. Each is made only when it is asked for. */
    Stream<String> texts(int column) {
        return IntStream.range(0, rows()).mapToObj(row -> text(row, column)).filter(Objects::nonNull);
    }
}
