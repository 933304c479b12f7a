package reckon.input;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.sql.Sql;

/** Compares a run's table with those of earlier runs. For one thread; its methods block. */
public final class SharedRows implements AutoCloseable {
    private static final long MOST_TABLE_BYTES = 64 << 20;
    /** Times may be local, or corrected for their zone. */
    private static final double ZONE_SECONDS = 14 * 3600;
    /** Times that spread further than a month's events do are not those of what is billed. */
    private static final long MOST_SPREAD_SECONDS = Duration.ofDays(20).toSeconds();
    /** The middles of two periods in a row are two spreads apart. */
    private static final double SPREADS_APART = 1.5;

    private static final int LEAST_EVENT_TIMES = 16;

    public enum Likeness {
        /** They are of other periods, or list other things. */
        OTHER,
        /** They list the same things, such as customers, and mostly with other values. */
        OTHER_AMOUNTS,
        /** They have no column in common. */
        UNRELATED,
        /** Nothing tells them apart: they are mostly equal but for their times, too large, or unreadable. */
        ALIKE,
        SAME_EVENTS
    }

    private record Field(String sql, String type) {
        boolean isTime() {
            return type.startsWith("TIMESTAMP") || type.equals("DATE");
        }

        boolean isAmount() {
            return type.startsWith("DECIMAL") || type.equals("DOUBLE") || type.equals("FLOAT");
        }
    }

    /** In seconds. By the quartiles, since a few events are always late. */
    private record Period(double middle, double spread, double times) {
        boolean isApartFrom(Period other) {
            return Math.abs(middle - other.middle)
                    > Math.max(ZONE_SECONDS, SPREADS_APART * Math.max(spread, other.spread));
        }

        boolean isOfEvents() {
            return times >= LEAST_EVENT_TIMES;
        }
    }

    private final TableCopies copies = new TableCopies();
    private final boolean readsVariable;
    private final boolean readsClock;

    /** Of the later run's pipeline. */
    public SharedRows(boolean readsVariable, boolean readsClock) {
        this.readsVariable = readsVariable;
        this.readsClock = readsClock;
    }

    /**
     * @param numbered the later table's columns that are made from drawn numbers
     * @param written when the earlier table was. Events since then are not in it, and it is not even read for them.
     */
    public Likeness compare(List<OutputFile> earlier, List<OutputFile> later, List<String> numbered, Instant written) {
        try {
            List<Field> own = fieldsOf(later).stream()
                    .filter(field -> numbered.stream().map(Sql::identifier).noneMatch(field.sql()::equalsIgnoreCase))
                    .toList();
            List<Field> times = own.stream()
                    .filter(field -> field.isTime() && isOfTheNight(periodOf(field, later)))
                    .toList();
            if (!times.isEmpty()
                    && times.stream()
                            .map(time -> periodOf(time, later))
                            .allMatch(period -> period.isOfEvents()
                                    && period.middle() - period.spread() / 2
                                            > (double) written.getEpochSecond() + ZONE_SECONDS)) {
                return Likeness.OTHER;
            }
            List<Field> common = among(fieldsOf(earlier), own);
            return common.isEmpty() ? Likeness.UNRELATED : compare(earlier, later, common, among(times, common));
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            return Likeness.ALIKE;
        }
    }

    private Likeness compare(List<OutputFile> earlier, List<OutputFile> later, List<Field> common, List<Field> times) {
        boolean fit = fits(earlier) && fits(later);
        // Without a variable, the same rows with other times may be a corrected format of dates.
        if ((readsVariable || !fit)
                && !times.isEmpty()
                && times.stream().allMatch(time -> periodOf(time, later).isApartFrom(periodOf(time, earlier)))) {
            return Likeness.OTHER;
        }
        if (!fit) {
            return Likeness.ALIKE;
        }
        List<Field> timeless = common.stream().filter(field -> !field.isTime()).toList();
        Optional<Field> id = idAmong(timeless, earlier);
        if (id.isPresent() && !shareMost(earlier, later, List.of(id.get()))) {
            return Likeness.OTHER;
        }
        if (times.stream()
                .filter(time -> periodOf(time, later).isOfEvents())
                .anyMatch(time -> shareMost(
                        earlier,
                        later,
                        Stream.concat(Stream.of(time), id.stream()).toList()))) {
            return Likeness.SAME_EVENTS;
        }
        return shareMost(earlier, later, timeless.isEmpty() ? common : timeless)
                ? Likeness.ALIKE
                : Likeness.OTHER_AMOUNTS;
    }

    /** One time for all rows may be the clock's. */
    private boolean isOfTheNight(Period period) {
        return period.times() > (readsClock ? 1 : 0) && period.spread() <= MOST_SPREAD_SECONDS;
    }

    /** The column with the most values. */
    private Optional<Field> idAmong(List<Field> columns, List<OutputFile> table) {
        return columns.stream()
                .filter(column -> !column.isAmount())
                .map(column -> Map.entry(
                        column,
                        Long.parseLong(
                                ask("SELECT count(DISTINCT %s) FROM %s".formatted(column.sql(), copies.readerOf(table)))
                                        .getFirst())))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    private Period periodOf(Field time, List<OutputFile> table) {
        List<Double> figures = ask("""
                        SELECT coalesce(median(t), 0), coalesce(quantile_disc(t, 0.75) - quantile_disc(t, 0.25), 0),
                               count(DISTINCT t)
                        FROM (SELECT epoch(%s) AS t FROM %s)""".formatted(time.sql(), copies.readerOf(sampleOf(table)))).stream()
                .map(Double::valueOf)
                .toList();
        return new Period(figures.get(0), figures.get(1), figures.get(2));
    }

    /** Whether most of the smaller table's distinct rows are in the other. */
    private boolean shareMost(List<OutputFile> earlier, List<OutputFile> later, List<Field> compared) {
        String columns = compared.stream().map(Field::sql).collect(joining(", "));
        return Boolean.parseBoolean(ask("""
                WITH a AS (SELECT DISTINCT %1$s FROM %2$s), b AS (SELECT DISTINCT %1$s FROM %3$s)
                SELECT 2 * count(*) > least((SELECT count(*) FROM a), (SELECT count(*) FROM b))
                FROM (FROM a INTERSECT FROM b)""".formatted(columns, copies.readerOf(earlier), copies.readerOf(later)))
                .getFirst());
    }

    private List<String> ask(String query) {
        return copies.rows(query).getFirst();
    }

    private List<Field> fieldsOf(List<OutputFile> table) {
        return copies.rows("DESCRIBE FROM " + copies.readerOf(sampleOf(table))).stream()
                .map(row -> new Field(Sql.identifier(row.getFirst()), row.get(1)))
                .toList();
    }

    private static List<Field> among(List<Field> fields, List<Field> others) {
        return fields.stream()
                .filter(field -> others.stream().map(Field::sql).anyMatch(field.sql()::equalsIgnoreCase))
                .toList();
    }

    /** Of a large table, the file with its middle row. That has the middle time too, whether or not the table is sorted. */
    private static List<OutputFile> sampleOf(List<OutputFile> table) {
        long before = table.stream().mapToLong(OutputFile::rows).sum() / 2;
        for (OutputFile file : table) {
            before -= file.rows();
            if (before < 0 && !fits(table)) {
                return List.of(file);
            }
        }
        return table;
    }

    private static boolean fits(List<OutputFile> table) {
        return table.stream().mapToLong(OutputFile::bytes).sum() <= MOST_TABLE_BYTES;
    }

    @Override
    public void close() {
        copies.close();
    }
}
