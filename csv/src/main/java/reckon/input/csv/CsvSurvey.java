package reckon.input.csv;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.input.text.Guess;
import reckon.plan.ReckonException;

/** Describes a site's CSV files. Each is read by its own header. The {@link CsvVoters} show the types. */
final class CsvSurvey {
    private static final int BYTES_OF_A_SAMPLE = 1 << 20;
    private static final int BYTES_OF_A_LARGE_SAMPLE = 8 << 20;

    /** Of all the different headers of one source. They go into its plan. */
    private static final long MAX_HEADER_CHARACTERS = 16 << 20;

    private static final long CHARACTERS_A_COLUMN = 32;

    private final Store store;
    private final CsvOptions options;
    private final Map<CsvDialect, CsvDialect> dialects = new HashMap<>();
    private long headerCharacters;
    private final Map<String, Layout> byVoter = new HashMap<>();
    private final Map<CsvDialect, Layout> byDialect = new HashMap<>();
    /** Of equal guesses one is enough, and lets the files share their layout. */
    private final Map<List<Object>, Guess> guesses = new HashMap<>();

    private record Found(Store.Entry entry, String fingerprint, CsvOutline outline) {}

    CsvSurvey(Store store, ReadOptions options) {
        this.store = store;
        this.options = CsvOptions.of(options);
    }

    /** @param likely if the asker knows which files can vote */
    Survey of(List<Store.Entry> entries, @Nullable Set<String> likely, Runnable onFile) {
        List<Unreadable> unreadable = new ArrayList<>();
        List<Found> files = Unreadable.without(
                store,
                entries,
                entry -> reading(
                        entry,
                        file -> new Found(
                                entry,
                                file.isVersioned()
                                        ? entry.version()
                                        : Fingerprint.ofText(file).text(),
                                shared(CsvOutline.of(file, options)))),
                onFile,
                unreadable);
        vote(
                CsvVoters.among(
                        files,
                        file -> file.entry.path(),
                        file -> file.outline.rows() > 0,
                        file -> file.outline.dialect(),
                        file -> likely == null || likely.contains(file.entry.path())),
                options.samplesMore() ? BYTES_OF_A_LARGE_SAMPLE : BYTES_OF_A_SAMPLE);
        return survey(files, unreadable);
    }

    /** Files with the same header hold one copy of it. */
    private synchronized CsvOutline shared(CsvOutline outline) {
        CsvDialect dialect = dialects.computeIfAbsent(outline.dialect(), first -> {
            headerCharacters += first.header().length()
                    + CHARACTERS_A_COLUMN * first.columns().size();
            if (headerCharacters > MAX_HEADER_CHARACTERS) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "with this file, the different headers of one input are too many to plan with."
                                + " Write the files with the same columns in the same order.");
            }
            return first;
        });
        return new CsvOutline(dialect, outline.rows(), outline.pieces(), outline.glimpse());
    }

    private <T> T reading(Store.Entry entry, Function<OpenFile, T> work) {
        return Failures.reading(entry.path(), () -> {
            try (OpenFile file = store.open(entry)) {
                return work.apply(file);
            }
        });
    }

    private void vote(List<Found> files, int bytes) {
        List<Layout> layouts = Parallel.map(
                files,
                options.samplesMore() ? 1 : Math.min(CsvVoters.COUNT, store.parallelism()),
                found -> reading(
                        found.entry,
                        file -> ColumnTypes.detect(found.entry.path(), file, found.outline.dialect(), options, bytes)));
        for (int i = 0; i < files.size(); i++) {
            Layout layout = layouts.get(i).withFields(this::withSharedGuess);
            byVoter.put(files.get(i).entry.path(), layout);
            byDialect.putIfAbsent(files.get(i).outline.dialect(), layout);
        }
    }

    private Layout.Field withSharedGuess(Layout.Field field) {
        Guess own = field.guess();
        Guess shared = own == null
                ? null
                : guesses.computeIfAbsent(List.of(field.name(), field.type(), own.content(), own.samples()), _ -> own);
        return new Layout.Field(field.name(), field.type(), field.votes(), 0, null, shared);
    }

    private Survey survey(List<Found> files, List<Unreadable> unreadable) {
        Function<Found, Layout> layoutOf = file ->
                byVoter.getOrDefault(file.entry.path(), Objects.requireNonNull(byDialect.get(file.outline.dialect())));
        List<Layout> layouts = new ArrayList<>();
        List<SurveyedFile> surveyed = new ArrayList<>();
        files.stream()
                .collect(Collectors.groupingBy(layoutOf, LinkedHashMap::new, Collectors.toList()))
                .forEach((layout, members) -> {
                    members.forEach(file -> surveyed.add(surveyed(file, layouts.size())));
                    layouts.add(withCounts(layout, members));
                });
        surveyed.sort(Comparator.comparing(SurveyedFile::path));
        return new Survey(surveyed, layouts, unreadable);
    }

    private static SurveyedFile surveyed(Found file, int layout) {
        Store.Entry entry = file.entry;
        return new SurveyedFile(
                entry.path(),
                entry.bytes(),
                entry.modifiedMillis(),
                file.fingerprint,
                file.outline.rows(),
                file.outline.pieces(),
                layout,
                entry.origin().withGlimpse(file.outline.glimpse()));
    }

    private Layout withCounts(Layout layout, List<Found> files) {
        long bytes = files.stream().mapToLong(file -> file.entry.bytes()).sum()
                / layout.fields().size();
        return layout.withFields(field -> field.withCounts(field.votes(), bytes));
    }
}
