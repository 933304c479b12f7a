package reckon.input.csv;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.input.format.AgreedFile;
import reckon.input.format.FileFormat;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.ReadOptions;
import reckon.input.format.SeenColumn;
import reckon.input.format.Settled;
import reckon.input.format.Survey;
import reckon.input.store.OpenFile;
import reckon.plan.Format;
import reckon.plan.Source;

/** CSV, whose pieces are ranges of its bytes. */
public final class CsvFormat implements FileFormat {
    private static final Set<String> OPTIONS = Set.of(
            "all_varchar",
            "allow_quoted_nulls",
            "auto_detect",
            "auto_type_candidates",
            "buffer_size",
            "columns",
            "comment",
            "compression",
            "dateformat",
            "decimal_separator",
            "delim",
            "encoding",
            "escape",
            "force_not_null",
            "only_records",
            "header",
            "max_line_size",
            "names",
            "new_line",
            "normalize_names",
            "null_padding",
            "nullstr",
            "quote",
            "sample_size",
            "skip",
            "store_rejects",
            "strict_mode",
            "thousands",
            "timestampformat",
            "types");

    @Override
    public Format format() {
        return Format.CSV;
    }

    @Override
    public Set<String> options() {
        return OPTIONS;
    }

    @Override
    public String adviceOn(String option) {
        return option.matches("ignore_errors|rejects_.*")
                ? " With store_rejects = true, bad rows go to the table reject_errors."
                : "";
    }

    @Override
    public Class<CsvDialect> dialect() {
        return CsvDialect.class;
    }

    @Override
    public Survey survey(Surveying files) {
        return new CsvSurvey(files.store(), files.options()).of(files.entries(), files.voters(), files.onFile());
    }

    /** Finding a file's types takes far longer than its outline, so not every share has voters of its own. */
    @Override
    public Survey surveyInShares(List<String> paths, Function<@Nullable Set<String>, Survey> all) {
        Set<String> likely = CsvVoters.likely(paths);
        Survey survey = all.apply(likely);
        long voted = survey.files().stream()
                .filter(file -> file.rows() > 0 && likely.contains(file.path()))
                .count();
        return voted >= CsvVoters.COUNT || likely.size() == paths.size() ? survey : all.apply(null);
    }

    @Override
    public List<Source.Field> columns(List<SeenColumn> seen, List<AgreedFile> files, ReadOptions options) {
        return CsvColumns.of(seen, files, options);
    }

    @Override
    public Settled settle(
            List<AgreedFile> files, List<Source.Field> fields, ReadOptions options, boolean trustsGuesses) {
        return new CsvAdmission(files, fields, options, trustsGuesses);
    }

    @Override
    public Pieces open(Pin pin, OpenFile file) {
        return new CsvPieces(pin, file);
    }
}
