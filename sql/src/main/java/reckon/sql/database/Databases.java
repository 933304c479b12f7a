package reckon.sql.database;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import reckon.sql.Limits;
import reckon.sql.Sql;
import reckon.sql.builtin.CastApi;
import reckon.sql.builtin.Replacements;

/** Opens in-memory DuckDB databases that can touch only the folders that they are given. */
public final class Databases {
    /**
     * This optimiser turns some averages into a division of doubles, depending on what else the query computes. That
     * changes the last bit of a quarter of decimal averages, so it is off wherever results are made.
     */
    private static final String UNEVEN_AVERAGES = "aggregate_function_rewriter";

    /**
     * These compute one of two formulas, aggregates or subqueries that compare as equal, though {@code {Id: x}} is not
     * {@code {id: x}}, and a list of one month is not one of 30 days.
     */
    private static final String FALSE_TWINS = "common_subexpressions,common_aggregate,common_subplan";

    /**
     * For SQL that runs as the user wrote it. Statistics fold a formula that has one value at both bounds, even if it has
     * others between them. The last three scan a source twice and join the rows again, and one of them has given a join's
     * key for a rank.
     */
    public static final String WRITTEN_SQL_DISABLES = UNEVEN_AVERAGES + "," + FALSE_TWINS
            + ",statistics_propagation,window_self_join,late_materialization,top_n_window_elimination";

    /**
     * For SQL from {@code SqlWriter}. Join order and build side are the planner's. A second scan gives no rows and no
     * error here, since a source can be read only once. The optimisers of lists and patterns compute an operand ahead
     * of the TRY, CASE or earlier condition that guards it. The first also adds a join, which reorders the rows of a
     * projection; {@code LongLists} writes that join openly.
     */
    public static final String PLANNED_SQL_DISABLES =
            WRITTEN_SQL_DISABLES + ",join_order,build_side_probe_side,in_clause,regex_range";

    /**
     * Where DuckDB 2.0 changed what a query means and kept a switch, this gives the meaning of 1.5, which pipelines were
     * written for. Without the last, {@code 'abc' ~ 'b'} would silently become true.
     */
    private static final List<String> AS_RELEASED = List.of(
            "SET GLOBAL error_on_division_by_zero = false",
            "SET GLOBAL lambda_syntax = 'ENABLE_SINGLE_ARROW'",
            "SET GLOBAL regex_match_operator_semantics = 'full'");

    /**
     * DuckDB's temporary files have no checksum, but encrypted ones have a tag that is verified on every read. Its
     * built-in cipher is called unsafe because its keys can be guessed, and nothing here needs them secret. It costs
     * about a minute for each gigabyte that is spilled and read again: see journal/bugs/damaged-spill-file.md.
     */
    private static final List<String> CHECKED_SPILLS =
            List.of("SET force_mbedtls_unsafe = true", "SET temp_file_encryption = true");

    /**
     * @param memoryBytes 0 leaves the limit to DuckDB
     * @param spill where it may spill; without one, a query that does not fit fails
     * @param folders the only ones that SQL can read or write
     * @param disabledOptimizers names from {@code duckdb_optimizers()}, with commas between them
     */
    public record Settings(
            int threads,
            long memoryBytes,
            @Nullable Path spill,
            String timeZone,
            List<Path> folders,
            String disabledOptimizers) {
        /** One thread in UTC, for small queries. */
        public static Settings reading(List<Path> folders) {
            return new Settings(1, 0, null, "UTC", folders, "");
        }

        /** What the database must be opened with. */
        public SequencedMap<String, String> startOptions() {
            SequencedMap<String, String> options = new LinkedHashMap<>();
            options.put("threads", Integer.toString(threads));
            // Otherwise 128 threads start, whatever the line above says.
            options.put("async_threads", "0");
            options.put("autoinstall_known_extensions", "false");
            options.put("autoload_known_extensions", "false");
            options.put("temp_directory", spill == null ? "" : spill.toString());
            if (memoryBytes > 0) {
                options.put("memory_limit", memoryBytes + "B");
            }
            return options;
        }

        /** What must run next, in order. After them a connection can change only its time zone and result buffer. */
        public List<String> confinement() {
            List<String> statements = new ArrayList<>(AS_RELEASED);
            if (spill != null) {
                statements.addAll(CHECKED_SPILLS);
            }
            statements.addAll(Replacements.MACROS);
            statements.add("SET GLOBAL max_expression_depth = " + Limits.DUCKDB_DEPTH);
            statements.add("SET GLOBAL TimeZone = " + Sql.literal(timeZone));
            // The default follows the machine's locale, so workers could disagree.
            statements.add("SET GLOBAL Calendar = 'gregorian'");
            statements.add("SET disabled_optimizers = " + Sql.literal(disabledOptimizers));
            statements.add("SET allowed_directories = "
                    + Sql.list(folders.stream()
                            .map(folder -> folder.toAbsolutePath().normalize().toString())
                            // DuckDB holds a pattern against these before it expands it.
                            .flatMap(folder -> Stream.of(folder, Sql.glob(folder)))
                            .toList()));
            statements.add("SET allowed_configs = ['TimeZone', 'max_streaming_buffer_size']");
            statements.add("SET enable_external_access = false");
            statements.add("SET lock_configuration = true");
            return statements;
        }
    }

    private Databases() {}

    public static Connection open(Settings settings) throws SQLException {
        return open(settings, List.of());
    }

    /** @param preparation statements to run while settings can still be changed */
    public static Connection open(Settings settings, List<String> preparation) throws SQLException {
        Properties options = new Properties();
        options.putAll(settings.startOptions());
        Connection connection = new DuckDBDriver().connect("jdbc:duckdb:", options);
        try {
            Replacements.register(CastApi.handleOf(connection));
            for (String sql : preparation) {
                execute(connection, sql);
            }
            for (String sql : settings.confinement()) {
                execute(connection, sql);
            }
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    public static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
