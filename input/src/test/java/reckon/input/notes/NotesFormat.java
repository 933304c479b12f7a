package reckon.input.notes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.Failures;
import reckon.input.format.Dialect;
import reckon.input.format.FileFormat;
import reckon.input.format.FileRows;
import reckon.input.format.Layout;
import reckon.input.format.PieceTest;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.StoredColumn;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.lines.TextFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.parquet.Workspace;
import reckon.plan.Format;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.sql.Sql;

/** A whole format, which only tests have: short files with one note a line. The option comment starts lines that are none. */
public final class NotesFormat implements FileFormat {
    private static final Format NOTES =
            new Format("NOTES", Format.Shape.LINES, List.of("read_notes"), "notes", "notes(\\.gz)?");
    private static final int MAX_BYTES = 4096;

    public record NotesDialect(String comment) implements Dialect {
        List<String> notesIn(OpenFile file) {
            byte[] text = new TextFile(file, "UTF-8").head(0, MAX_BYTES).text();
            return new String(text, UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith(comment))
                    .toList();
        }
    }

    @Override
    public Format format() {
        return NOTES;
    }

    @Override
    public Set<String> options() {
        return Set.of("comment");
    }

    @Override
    public Class<NotesDialect> dialect() {
        return NotesDialect.class;
    }

    @Override
    public Survey survey(Surveying files) {
        NotesDialect dialect = new NotesDialect(files.options().text("comment", "#"));
        List<Unreadable> unreadable = new ArrayList<>();
        List<SurveyedFile> found = Unreadable.without(
                files.store(),
                files.entries(),
                entry -> Failures.reading(entry.path(), () -> surveyed(files.store(), entry, dialect)),
                files.onFile(),
                unreadable);
        return new Survey(
                found, List.of(new Layout(List.of(new Layout.Field("note", Type.VARCHAR)), dialect)), unreadable);
    }

    private static SurveyedFile surveyed(Store store, Store.Entry entry, NotesDialect dialect) {
        try (OpenFile file = store.open(entry)) {
            String version = file.isVersioned()
                    ? entry.version()
                    : Fingerprint.ofText(file).text();
            int rows = dialect.notesIn(file).size();
            return new SurveyedFile(
                    entry.path(), entry.bytes(), entry.modifiedMillis(), version, rows, 1, 0, entry.origin());
        }
    }

    @Override
    public Pieces open(Pin pin, OpenFile file) {
        if (!file.isVersioned()) {
            pin.requireVersion(file, Fingerprint.ofText(file));
        }
        return new Notes(((NotesDialect) pin.layout().dialect()).notesIn(file));
    }

    private record Notes(List<String> all) implements Pieces {
        @Override
        public FileRows rows(
                Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
            return new FileRows() {
                private boolean isRead;

                @Override
                public int advance(int maxRows) {
                    int rows = isRead ? 0 : all.size();
                    isRead = true;
                    return rows;
                }

                @Override
                public Vector read(int column, int[] rows, int count) {
                    return Vectors.strings(
                            Arrays.stream(rows, 0, count).mapToObj(all::get).toList());
                }
            };
        }

        @Override
        public String firstRows(int piece, int rows, List<Integer> wanted, Path spare) {
            return "unnest(" + Sql.list(all) + ")";
        }
    }
}
