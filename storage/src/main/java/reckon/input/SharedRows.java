package reckon.input;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.Sql;

/** Compares tables that runs have written, on copies in this process. For one thread; its methods block. */
public final class SharedRows implements AutoCloseable {
    /** By the quartiles, since a few events are always late. */
    private static final String IS_ONE_NIGHT =
            "count(DISTINCT t) >= 16 AND quantile_disc(t, 0.75) - quantile_disc(t, 0.25) <= "
                    + Duration.ofDays(2).toSeconds();
    /** Times may be local. */
    private static final Duration ZONE_AHEAD = Duration.ofHours(14);

    private record Field(String sql, String type) {
        boolean isTime() {
            return type.startsWith("TIMESTAMP");
        }

        boolean isAmount() {
            return type.startsWith("DECIMAL") || type.equals("DOUBLE") || type.equals("FLOAT");
        }
    }

    private final Database database = new Database(List.of(Scratch.FOLDER));
    private final Map<String, Path> copies = new HashMap<>();

    /**
     * Whether most of the smaller table's distinct rows are in the other, by the earlier one's columns. It is false if
     * the later one lacks any of those, or if they cannot be read or compared.
     */
    public boolean areMost(List<OutputFile> earlier, List<OutputFile> later, List<String> ignored) {
        return share(earlier, later, () -> fieldsOf(earlier, ignored)).orElse(false);
    }

    /** The same, without the columns that have fractions, which new rates change. */
    public boolean areMostButForAmounts(List<OutputFile> earlier, List<OutputFile> later, List<String> ignored) {
        return share(
                        earlier,
                        later,
                        () -> fieldsOf(earlier, ignored).stream()
                                .filter(column -> !column.isAmount())
                                .toList())
                .orElse(false);
    }

    /**
     * Whether both list mostly the same events. Empty unless the later one lists a night's events, which have many times
     * within a few days, and are known by their time and the column that has the most values beside it.
     *
     * @param written when the earlier table was. Events since then are not in it, and it is not even read for them.
     */
    public Optional<Boolean> listTheSameEvents(
            List<OutputFile> earlier, List<OutputFile> later, List<String> ignored, Instant written) {
        return ifReadable(() -> {
            String table = readerOf(later);
            List<Field> columns = fieldsOf(later, ignored);
            return columns.stream()
                    .filter(column -> column.isTime() && holdsOfTimes(IS_ONE_NIGHT, column, table))
                    .findFirst()
                    .flatMap(time -> holdsOfTimes(
                                    "quantile_disc(t, 0.25) > "
                                            + written.plus(ZONE_AHEAD).getEpochSecond(),
                                    time,
                                    table)
                            ? Optional.of(false)
                            : idAmong(columns, table).flatMap(id -> share(earlier, later, () -> List.of(time, id))));
        });
    }

    private Optional<Field> idAmong(List<Field> columns, String table) {
        return columns.stream()
                .filter(column -> !column.isTime() && !column.isAmount())
                .map(column -> Map.entry(
                        column,
                        Long.parseLong(
                                database.text("(SELECT count(DISTINCT %s) FROM %s)".formatted(column.sql(), table)))))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    private boolean holdsOfTimes(String condition, Field time, String table) {
        return Boolean.parseBoolean(database.text(
                "(SELECT %s FROM (SELECT epoch(%s) AS t FROM %s))".formatted(condition, time.sql(), table)));
    }

    private List<Field> fieldsOf(List<OutputFile> table, List<String> ignored) {
        return database.rows("DESCRIBE FROM " + readerOf(table)).stream()
                .filter(row -> ignored.stream().noneMatch(row.getFirst()::equalsIgnoreCase))
                .map(row -> new Field(Sql.identifier(row.getFirst()), row.get(1)))
                .toList();
    }

    private Optional<Boolean> share(List<OutputFile> earlier, List<OutputFile> later, Supplier<List<Field>> compared) {
        return ifReadable(() -> {
            String columns = compared.get().stream().map(Field::sql).collect(joining(", "));
            return columns.isEmpty()
                    ? Optional.empty()
                    : Optional.of(Boolean.parseBoolean(
                            database.text("""
                    (WITH a AS (SELECT DISTINCT %1$s FROM %2$s), b AS (SELECT DISTINCT %1$s FROM %3$s)
                     SELECT 2 * count(*) > least((SELECT count(*) FROM a), (SELECT count(*) FROM b))
                     FROM (FROM a INTERSECT FROM b))""".formatted(columns, readerOf(earlier), readerOf(later)))));
        });
    }

    private static Optional<Boolean> ifReadable(Supplier<Optional<Boolean>> comparison) {
        try {
            return comparison.get();
        } catch (ReckonException e) {
            if (e.kind() == ReckonException.Kind.TRANSIENT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private String readerOf(List<OutputFile> files) {
        return files.stream()
                .map(file -> Sql.literal(copies.computeIfAbsent(file.location(), SharedRows::copyOf)
                        .toString()))
                .collect(joining(", ", "read_parquet([", "], hive_partitioning = false)"));
    }

    private static Path copyOf(String location) {
        try {
            byte[] bytes = S3Address.matches(location)
                    ? S3Store.shared()
                            .parse(S3Address.parse(location), InputStream::readAllBytes)
                            .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, location + " is missing"))
                    : Files.readAllBytes(Path.of(location));
            return Scratch.write(Scratch.newPath(".parquet"), bytes);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, location + " cannot be read", e);
        }
    }

    @Override
    public void close() {
        database.close();
        copies.values().forEach(Scratch::delete);
    }
}
