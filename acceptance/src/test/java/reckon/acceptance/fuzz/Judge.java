package reckon.acceptance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;

/** Judges pipelines on one dataset. */
final class Judge implements AutoCloseable {
    enum Outcome {
        EQUALS_REFERENCE,
        EQUALS_OTHER_PLAN,
        /** And the engine fails for the same cause, or two of its plans agree. */
        REFERENCE_FAILS,
        ENGINE_FAILS,
        DIFFERS;

        boolean isFault() {
            return this == ENGINE_FAILS || this == DIFFERS;
        }
    }

    record Verdict(Outcome outcome, String detail) {}

    private final Engine engine;
    private final Path folder;
    private final Path input;
    private final long dataSeed;
    private final Dataset data;
    private final LocalSite site = new LocalSite();
    private Catalog catalog;
    private final Connection comparer;

    Judge(Engine engine, long dataSeed, Path folder) throws IOException, SQLException {
        this.engine = engine;
        this.folder = folder;
        this.dataSeed = dataSeed;
        input = folder.resolve("input");
        data = Dataset.write(dataSeed, input);
        catalog = catalogOf(input);
        comparer = Databases.open(Databases.Settings.reading(List.of(folder)));
    }

    void changeAFile(Dice dice) throws IOException, SQLException {
        Shelving.changeAFile(input, comparer, dice);
        catalog.close();
        catalog = catalogOf(input);
    }

    Dataset data() {
        return data;
    }

    /** @param other a second setting, which stands in for the reference where the pipeline leaves choices or that fails */
    Verdict judge(RandomPipeline pipeline, Setting setting, Setting other) {
        Path outputs = folder.resolve("outputs");
        FileUtils.deleteQuietly(outputs.toFile());
        Path expected = outputs.resolve("reference");
        Path actual = outputs.resolve("engine");
        Path stock = pipeline.leavesChoices() ? outputs.resolve("other choices") : expected;
        Optional<Verdict> failure = runReference(pipeline, input, stock);
        try {
            engine.run(pipeline.sql(), setting, catalog, input, actual);
            if (pipeline.leavesChoices() || failure.isPresent()) {
                FileUtils.deleteQuietly(expected.toFile());
                engine.run(pipeline.sql(), other, catalog, input, expected);
            }
        } catch (RuntimeException e) {
            return failure.filter(verdict -> haveOneCause(verdict.detail(), String.valueOf(e.getMessage())))
                    .orElse(new Verdict(Outcome.ENGINE_FAILS, e + " at " + e.getStackTrace()[0]));
        }
        Verdict verdict = compare(pipeline, expected, actual);
        if (failure.isPresent()) {
            return verdict.outcome().isFault() ? verdict : failure.get();
        }
        if (pipeline.leavesChoices() && !shapes(stock).equals(shapes(actual))) {
            return new Verdict(Outcome.DIFFERS, "the columns are " + shapes(actual) + ", not " + shapes(stock));
        }
        boolean showsOtherTwins = verdict.outcome() == Outcome.DIFFERS
                && !pipeline.leavesChoices()
                && OutputComparison.of(comparer, withOneFormOfIntervals(expected), withOneFormOfIntervals(actual))
                        .isEqual();
        return showsOtherTwins ? judgeTwins(pipeline, setting, other, actual) : verdict;
    }

    /** A pipeline that both refuse in the same words is the generator's fault. Each may name another row. */
    private static boolean haveOneCause(String reference, String engine) {
        return causeIn(reference).equals(causeIn(engine));
    }

    /** The first words after the place and the kind of error. */
    private static List<String> causeIn(String message) {
        return Pattern.compile(" ")
                .splitAsStream(message.replaceFirst("^(random.sql:\\d+|In [^:]*): ([\\w ]+ Error: )?", ""))
                .limit(3)
                .toList();
    }

    /** Whatever a pipeline chooses, its tables have the reference's columns and types. */
    private List<String> shapes(Path tables) {
        List<String> shapes = new ArrayList<>();
        try (Stream<Path> folders = Files.list(tables);
                Statement statement = comparer.createStatement()) {
            for (Path table : folders.sorted().toList()) {
                try (ResultSet columns = statement.executeQuery("DESCRIBE FROM " + Sql.literal(table + "/*.parquet"))) {
                    while (columns.next()) {
                        shapes.add(table.getFileName() + "." + columns.getString(1) + " " + columns.getString(2));
                    }
                }
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
        return shapes;
    }

    /**
     * Of {@code 1 month} and {@code 30 days} in one group, DuckDB shows the first to arrive. The engine may show the other
     * only if a second plan makes the same choices, and if it equals DuckDB exactly on the same rows without such twins.
     */
    private Verdict judgeTwins(RandomPipeline pipeline, Setting setting, Setting other, Path actual) {
        Path second = actual.resolveSibling("second");
        engine.run(pipeline.sql(), other, catalog, input, second);
        Verdict verdict = compare(pipeline, second, actual);
        if (verdict.outcome().isFault()) {
            return verdict;
        }
        Path plain = actual.resolveSibling("input-without-twins");
        try {
            Dataset.writeWithoutTwins(dataSeed, plain);
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
        Path expected = actual.resolveSibling("reference-without-twins");
        Path found = actual.resolveSibling("engine-without-twins");
        engine.run(pipeline.sql(), setting, catalogOf(plain), plain, found);
        return runReference(pipeline, plain, expected).orElseGet(() -> compare(pipeline, expected, found));
    }

    private Catalog catalogOf(Path rows) {
        return Catalog.shared(site, rows.toString(), folder.resolve("warehouse").toString());
    }

    /** Empty if it succeeds. */
    private Optional<Verdict> runReference(RandomPipeline pipeline, Path rows, Path out) {
        try {
            new ReferenceRun(rows, null, Engine.VARIABLES, Map.of(), Engine.TIME_ZONE, 1, true)
                    .run("random.sql", pipeline.sql(), out);
            return Optional.empty();
        } catch (ReckonException e) {
            return Optional.of(new Verdict(Outcome.REFERENCE_FAILS, String.valueOf(e.getMessage())));
        }
    }

    private Verdict compare(RandomPipeline pipeline, Path expected, Path actual) {
        OutputComparison comparison = OutputComparison.of(comparer, expected, actual);
        Outcome equal = pipeline.leavesChoices() ? Outcome.EQUALS_OTHER_PLAN : Outcome.EQUALS_REFERENCE;
        if (comparison.isEqual()) {
            return new Verdict(equal, "");
        }
        String table = comparison.differences().getFirst().replaceAll(":.*", "") + "/*.parquet";
        return new Verdict(
                Outcome.DIFFERS,
                comparison + "\nmissing " + surplus(expected.resolve(table), actual.resolve(table)) + "\nextra   "
                        + surplus(actual.resolve(table), expected.resolve(table)));
    }

    /** Intervals are published as text, and any of the equal forms may stand for a group. */
    private Path withOneFormOfIntervals(Path tables) {
        Path copies = tables.resolveSibling(tables.getFileName() + "-one-form");
        try (Stream<Path> folders = Files.list(tables)) {
            for (Path table : folders.toList()) {
                Path copy = Files.createDirectories(copies.resolve(table.getFileName()))
                        .resolve("all.parquet");
                Databases.execute(
                        comparer, """
        COPY (SELECT CASE CAST(COLUMNS(*) AS VARCHAR) WHEN '24:00:00' THEN cast_to_type('1 day', COLUMNS(*))
                     WHEN '1 month' THEN cast_to_type('30 days', COLUMNS(*)) ELSE COLUMNS(*) END FROM %s) TO %s""".formatted(Sql.literal(table + "/*.parquet"), Sql.literal(copy.toString())));
            }
            return copies;
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private String surplus(Path files, Path others) {
        try (Statement statement = comparer.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT left(CAST(list(r ORDER BY r)[:3] AS VARCHAR), 600) FROM (FROM %s EXCEPT ALL FROM %s) r"
                                .formatted(Sql.literal(files.toString()), Sql.literal(others.toString())))) {
            rows.next();
            return String.valueOf(rows.getString(1));
        } catch (SQLException e) {
            return e.toString();
        }
    }

    @Override
    public void close() throws SQLException {
        comparer.close();
        catalog.close();
        site.close();
    }
}
