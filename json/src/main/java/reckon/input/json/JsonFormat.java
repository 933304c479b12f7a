package reckon.input.json;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.input.Failures;
import reckon.input.format.AgreedFile;
import reckon.input.format.FileFormat;
import reckon.input.format.Layout;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.ReadOptions;
import reckon.input.format.Settled;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.sql.Sql;

/** JSON lines, whose pieces are ranges of their bytes. */
public final class JsonFormat implements FileFormat {
    private static final String ENDINGS = "(json|jsonl|ndjson)(\\.(gz|zst))?";
    private static final Format JSON = new Format(
            "JSON",
            Format.Shape.LINES,
            List.of("read_json", "read_ndjson", "read_json_auto", "read_ndjson_auto"),
            ENDINGS,
            ENDINGS);

    @Override
    public Format format() {
        return JSON;
    }

    @Override
    public Set<String> options() {
        return Set.of(
                "columns",
                "compression",
                "dateformat",
                "format",
                RequiredKeys.OPTION,
                "store_rejects",
                "timestampformat");
    }

    @Override
    public String adviceOn(String option) {
        return option.matches("ignore_errors|rejects_.*")
                ? " With store_rejects = true, bad records go to the table reject_errors."
                : "";
    }

    @Override
    public Class<JsonDialect> dialect() {
        return JsonDialect.class;
    }

    @Override
    public Survey survey(Surveying files) {
        JsonDialect dialect = JsonDialect.of(files.options());
        List<Unreadable> unreadable = new ArrayList<>();
        List<SurveyedFile> found = Unreadable.without(
                files.store(),
                files.entries(),
                entry -> Failures.reading(entry.path(), () -> surveyed(files.store(), entry, dialect)),
                files.onFile(),
                unreadable);
        long bytes = found.stream().mapToLong(SurveyedFile::bytes).sum()
                / dialect.columns().size();
        Layout layout = new Layout(dialect.columns(), dialect).withFields(field -> field.withCounts(1, bytes));
        return new Survey(found, List.of(layout), unreadable);
    }

    private static SurveyedFile surveyed(Store store, Store.Entry entry, JsonDialect dialect) {
        try (OpenFile file = store.open(entry)) {
            String version = file.isVersioned()
                    ? entry.version()
                    : Fingerprint.ofText(file).text();
            JsonOutline outline = JsonOutline.of(file, dialect);
            return new SurveyedFile(
                    entry.path(),
                    entry.bytes(),
                    entry.modifiedMillis(),
                    version,
                    outline.rows(),
                    outline.pieces(),
                    0,
                    entry.origin().withGlimpse(outline.glimpse()));
        }
    }

    @Override
    public Settled settle(
            List<AgreedFile> files, List<Source.Field> fields, ReadOptions options, boolean trustsGuesses) {
        Layout layout = files.getFirst().layout();
        for (Source.Field field : fields) {
            int position = layout.positionOf(field.name());
            if (position >= 0 && !layout.fields().get(position).type().equals(field.type())) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "columns and hive_types give " + Sql.identifier(field.name())
                                + " different types. Give both the same.");
            }
        }
        return new Settled() {
            @Override
            public List<AgreedFile> files() {
                return files;
            }

            @Override
            public List<AgreedFile> rejects() {
                Layout listing = new Layout(
                        Lists.map(REJECT_FIELDS, field -> new Layout.Field(field.name(), field.type())),
                        JsonDialect.of(layout).listingRejects());
                return Lists.map(files, file -> new AgreedFile(file.file(), file.times(), file.origin(), listing));
            }
        };
    }

    @Override
    public Pieces open(Pin pin, OpenFile file) {
        return new JsonPieces(pin, file);
    }
}
