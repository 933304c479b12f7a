package reckon.sql.reference;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.Spelling;
import reckon.plan.index.Histories;
import reckon.plan.index.Violation;
import reckon.sql.DeclaredOrder;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.bind.Restrictions;
import reckon.sql.database.Databases;
import reckon.sql.database.Session;
import reckon.sql.database.StrictCasts;
import reckon.sql.index.ClaimedKeys;
import reckon.sql.script.Definition;
import reckon.sql.script.HidingMacros;
import reckon.sql.script.Script;
import reckon.sql.script.Variables;

/**
 * Runs a pipeline in one DuckDB process, as written but for where its paths start. It shares no plan or operator
 * with the engine, and by itself no file reader, so that it can judge the engine's output.
 *
 * @param warehouse where {@code published/} leads; without one, to the input's folder of that name
 * @param lastNumbers where each series stands
 * @param viewsOnce computes all of each view once, instead of what each reader needs at each use
 */
public record ReferenceRun(
        Path input,
        @Nullable Path warehouse,
        Map<String, String> variables,
        Map<String, Long> lastNumbers,
        String timeZone,
        int threads,
        boolean viewsOnce) {
    /** The last ignores the order in {@code row_number(ORDER BY x) OVER ()} on a stored table. */
    private static final String DISABLED_OPTIMIZERS = Databases.WRITTEN_SQL_DISABLES + ",window_rewriter";

    /** Stands in for DuckDB's readers of the input. */
    public interface Reader {
        /** Any other source is left to DuckDB. */
        boolean reads(SourceSpec spec);

        /** SQL for a table with the source's rows, from files under the input, the warehouse or the output. */
        String tableOf(SourceSpec spec);

        /** Whether one of the sources that it has given does. */
        default boolean guessesIntegers() {
            return false;
        }

        Histories histories();
    }

    /** In UTC, on all cores, with each view computed once. */
    public static ReferenceRun of(Path input, Map<String, String> variables, Map<String, Long> lastNumbers) {
        return new ReferenceRun(
                input, null, variables, lastNumbers, "UTC", Runtime.getRuntime().availableProcessors(), true);
    }

    /**
     * Writes one subfolder of {@code out} for each table, and spills beside them.
     *
     * @return the names of the tables
     */
    public List<String> run(String fileName, String sql, Path out) {
        return run(fileName, sql, out, null);
    }

    public List<String> run(String fileName, String sql, Path out, @Nullable Reader reader) {

        try {
            Path target = Files.createDirectories(out).toRealPath();
            // A folder such as day=2027-01-04 above the input would become a column, so files are read through links.
            Path links = Files.createTempDirectory("reckon-reference");
            Path spill = target.resolve(".spill-" + links.getFileName());
            try {
                return run(fileName, sql, target, links, spill, reader);
            } finally {
                for (Path link : List.of(links.resolve("input"), links.resolve("published"), links)) {
                    Files.deleteIfExists(link);
                }
                if (Files.exists(spill)) {
                    PathUtils.deleteDirectory(spill);
                }
            }
        } catch (IOException | SQLException e) {
            throw new ReckonException(ReckonException.Kind.DATA, "the reference run failed: " + e, e);
        }
    }

    private List<String> run(String fileName, String sql, Path out, Path links, Path spill, @Nullable Reader reader)
            throws IOException, SQLException {
        if (!Files.isDirectory(input)) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the input " + input + " is not a folder");
        }
        Path published = Objects.requireNonNullElse(warehouse, input.resolve("published"));
        Files.createSymbolicLink(links.resolve("input"), input.toRealPath());
        Files.createSymbolicLink(links.resolve("published"), published.toAbsolutePath());
        List<Path> folders = List.of(input.toRealPath(), links.resolve("input"), links.resolve("published"), out);
        int line = 1;
        ReckonException.Kind kind = ReckonException.Kind.USAGE;
        try (Session session = new Session(Databases.open(
                        new Databases.Settings(threads, 0, spill, timeZone, folders, DISABLED_OPTIMIZERS)));
                Session empty = new Session(
                        Databases.open(new Databases.Settings(1, 0, null, timeZone, folders, DISABLED_OPTIMIZERS)))) {
            StrictCasts.register(empty.connection());
            Histories histories = reader == null ? Histories.NONE : reader.histories();
            List<Definition> definitions = ClaimedKeys.expand(HidingMacros.renamed(Script.parse(sql)), histories);
            definitions.forEach(definition -> Restrictions.checkText(definition.body(), variables));
            kind = ReckonException.Kind.DATA;
            Set<String> mentioned = Definition.mentionedIn(definitions);
            for (Session each : List.of(session, empty)) {
                each.setVariables(Variables.asSpelled(variables, definitions));
                each.execute(nextNumber());
            }
            ReferenceStatements statements = new ReferenceStatements(
                    session,
                    empty,
                    spec -> reader != null && reader.reads(spec) ? reader.tableOf(spec) : read(session, spec, links),
                    () -> reader != null && reader.guessesIntegers(),
                    definitions.stream().anyMatch(ReferenceRun::bills));
            try {
                for (Definition definition : definitions) {
                    line = definition.line();
                    StrictCasts.during(session, () -> {
                        if (definition.kind() == Definition.Kind.INDEX) {
                            statements.checkIndex(definition, histories);
                        } else {
                            statements.execute(definition, viewsOnce && mentioned.contains(definition.key()));
                        }
                        return definition;
                    });
                }
            } catch (Refusal later) {
                // A check may be there to explain just this error.
                statements.judgeChecks(fileName);
                throw later;
            }
            statements.judgeChecks(fileName);
            return write(session, out);
        } catch (Refusal refusal) {
            throw Violation.raisedIn(String.valueOf(refusal.getMessage()))
                    .map(violation -> new ReckonException(ReckonException.Kind.USAGE, violation))
                    .orElse(new ReckonException(kind, refusal.in(fileName, line).getMessage()));
        }
    }

    private static boolean bills(Definition statement) {
        return statement.kind() == Definition.Kind.INDEX
                || IntStream.range(0, statement.body().size())
                        .anyMatch(index -> "next_number".equals(statement.body().callAt(index)));
    }

    private String nextNumber() {
        String last = new TreeMap<>(lastNumbers)
                .entrySet().stream()
                        .map(series -> " WHEN series = " + Sql.literal(series.getKey()) + " THEN " + series.getValue())
                        .collect(Collectors.joining());
        // A failing cast raises, since error() would keep a query from using the number's alias.
        return "CREATE TEMP MACRO next_number(series, n) AS CAST(n + CASE WHEN series IS NULL"
                + " THEN CAST(concat('the series of next_number is NULL', series) AS BIGINT)" + last
                + " ELSE 0 END AS BIGINT)";
    }

    private static String read(Session session, SourceSpec spec, Path links) {
        String root = links.resolve(spec.published() ? "published" : "input") + "/";
        String paths = Sql.list(
                spec.globs().stream().distinct().map(glob -> root + glob).toList());
        SortedMap<String, String> options = new TreeMap<>(spec.options());
        String declared = spec.published() ? options.remove("columns") : null;
        String option = options.getOrDefault("filename", "false");
        boolean hasFilename = !option.equals("false") && !option.equals("0");
        String column = option.startsWith("'") ? Sql.identifier(String.valueOf(session.evaluate(option))) : "filename";
        String shape = "SELECT unnest(json_transform('{}', to_json(" + declared + ")))";
        if (declared != null && session.column("FROM glob(" + paths + ")").isEmpty()) {
            return "(" + shape + (hasFilename ? ", '' AS " + column : "") + " LIMIT 0)";
        }
        String call = spec.format().function() + "(" + paths
                + options.entrySet().stream()
                        .map(each -> ", " + Sql.identifier(each.getKey()) + " = " + each.getValue())
                        .collect(Collectors.joining())
                + ")";
        if (declared != null) {
            List<String> stored = columnsOf(session, "FROM " + call);
            List<String> wanted = columnsOf(session, shape);
            String union = options.getOrDefault("union_by_name", "false");
            String files = call;
            Function<String, String> item = name -> !stored.contains(name)
                    ? missing(name, shape, union)
                    : wanted.stream().anyMatch(Spelling.like(name)) && isBareNull(session, name, files)
                            ? missing(name, shape, "true")
                            : Sql.identifier(name);
            call = "(SELECT " + Sql.commas(DeclaredOrder.of(stored, name -> name, wanted), item) + " FROM " + call
                    + ")";
        }
        if (!hasFilename) {
            return call;
        }
        String prefix = Sql.literal(spec.published() ? Script.PUBLISHED : "");
        return "(SELECT * REPLACE (" + prefix + " || " + column + "[length(" + Sql.literal(root) + ") + 1:] AS "
                + column + ") FROM " + call + ")";
    }

    private static boolean isBareNull(Session session, String name, String files) {
        return !session.column("SELECT 1 FROM %2$s HAVING typeof(first(%1$s)) = 'INTEGER' AND count(%1$s) = 0"
                        .formatted(Sql.identifier(name), files))
                .isEmpty();
    }

    /** @param shape a row of NULLs in the declared types */
    private static String missing(String name, String shape, String union) {
        String column = Sql.identifier(name);
        String failure =
                Sql.literal("No file has the column " + column + ". With union_by_name = true it is read as NULL.");
        return "CASE WHEN %s THEN (SELECT %s FROM (%s)) ELSE error(%s) END AS %s"
                .formatted(union, column, shape, failure, column);
    }

    private static List<String> columnsOf(Session session, String query) {
        return session.column("SELECT column_name FROM (DESCRIBE " + query + ")").stream()
                .map(String::valueOf)
                .toList();
    }

    private static List<String> write(Session session, Path out) throws IOException {
        List<String> tables =
                session.column("SELECT table_name FROM duckdb_tables() WHERE NOT temporary ORDER BY 1").stream()
                        .map(String::valueOf)
                        .toList();
        for (String table : tables) {
            Path file = Files.createDirectories(out.resolve(table)).resolve("reference.parquet");
            new ReferenceTable(session, table).write(file);
        }
        return tables;
    }
}
