package reckon.acceptance.nights;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The files and the pipeline of one {@link Week}. Both change as the week goes on. */
final class Depots {
    /** @param corrections how often its amounts were raised */
    record Upload(long firstId, int rows, LocalDate day, int corrections, int exports) {
        Upload corrected() {
            return new Upload(firstId, rows, day, corrections + 1, exports);
        }

        Upload exportedAgain() {
            return new Upload(firstId, rows, day, corrections, exports + 1);
        }
    }

    enum Variable {
        NONE,
        DAY,
        CURRENCY,
        /** The day is only printed on the invoices. */
        PRINTED_DAY,
        /** It is printed too, and has another value in every submission. */
        ATTEMPT
    }

    enum Rates {
        NONE,
        FEW,
        MORE_THAN_EVENTS
    }

    private static final int LARGE_ROWS = 1_500_000;

    final Variable variable;
    final Rates rates;
    final boolean leavesOut;
    final int rows;
    private final Office office;
    private final boolean csv;
    private final boolean textIds;
    private final int customers;
    private int moreColumns;
    private int raises;
    private int edits;
    private int options;
    private final String since;

    Depots(Office office, Random random, boolean large) {
        this.office = office;
        variable = Variable.values()[random.nextInt(Variable.values().length)];
        rates = Rates.values()[random.nextInt(large ? 2 : 3)];
        leavesOut = random.nextInt(4) == 0;
        rows = large ? LARGE_ROWS : List.of(20, 200, 2000).get(random.nextInt(3));
        csv = random.nextBoolean();
        textIds = random.nextBoolean();
        customers = rates == Rates.MORE_THAN_EVENTS ? 20 * rows : 10 + random.nextInt(30);
        since = random.nextBoolean() ? "" : "2027-01-01";
    }

    /** One of the changes that make neither another night nor the same one. Returns its name. */
    String change(Random random) {
        return switch (random.nextInt(4)) {
            case 0 -> "column " + ++moreColumns;
            case 1 -> "rates " + ++raises;
            case 2 -> "edit " + ++edits;
            default -> "option " + ++options;
        };
    }

    /** What must be equal for an upload to give the same bytes. */
    int layout() {
        return moreColumns;
    }

    void deliver(List<Upload> uploads) {
        try {
            if (Files.exists(office.input.resolve("events"))) {
                office.remove("events");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (int depot = 0; depot < uploads.size(); depot++) {
            office.write("events/" + depot + (csv ? ".csv" : ".parquet"), rowsOf(uploads.get(depot)));
        }
        office.write(
                "rates.parquet",
                "SELECT range AS customer, (1 + range %% 3 + %d / 10)::DECIMAL(6, 2) AS rate FROM range(%d)"
                        .formatted(raises, customers));
    }

    String sql() {
        return sql(since);
    }

    /** @param firstDay of the earlier bills that it leaves out, or empty for all */
    String sql(String firstDay) {
        List<String> reading =
                new ArrayList<>(List.of("types = {amount: 'DECIMAL(%d, 2)'}".formatted(10 + options % 8)));
        if (options % 2 == 1) {
            reading.add("nullstr = 'NA'");
        }
        String events = csv
                ? "read_csv('events/*.csv', " + String.join(", ", reading) + ")"
                : "read_parquet('events/*.parquet', union_by_name = " + (options % 2 == 1) + ")";
        String billed =
                "(FROM read_parquet('published/$own-night-*/lines/*.parquet', columns = {id: '%s', day: 'DATE'}) %s)"
                        .formatted(
                                textIds ? "VARCHAR" : "BIGINT",
                                firstDay.isEmpty() ? "" : "WHERE day >= DATE '" + firstDay + "'");
        return """
                CREATE %s lines AS SELECT id, customer, amount * %s AS due, weight, day FROM %s %s %s WHERE %s;
                CREATE TABLE invoices AS SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS number,
                    customer, sum(due) AS total %s %s FROM lines GROUP BY customer; -- edit %d
                """.formatted(
                leavesOut ? "TABLE" : "VIEW",
                rates == Rates.NONE ? "1" : "rate",
                events,
                rates == Rates.NONE ? "" : "JOIN 'rates.parquet' USING (customer)",
                leavesOut ? "ANTI JOIN " + billed + " USING (id)" : "",
                switch (variable) {
                    case NONE, PRINTED_DAY, ATTEMPT -> "true";
                    case DAY -> "day = getvariable('day')::DATE";
                    case CURRENCY -> "currency = getvariable('currency')";
                },
                List.of("", ", sum(weight) AS weight", ", max(id) AS last").get(edits % 3),
                switch (variable) {
                    case PRINTED_DAY -> ", getvariable('day')::DATE AS printed";
                    case ATTEMPT -> ", getvariable('attempt') AS attempt";
                    case NONE, DAY, CURRENCY -> "";
                },
                edits);
    }

    private String rowsOf(Upload upload) {
        StringBuilder more = new StringBuilder();
        for (int column = 0; column < moreColumns; column++) {
            more.append(", 'web' AS channel").append(column);
        }
        return """
                SELECT %s AS id, (hash(i) %% %d)::BIGINT AS customer, DATE '%s' AS day, 'EUR' AS currency,
                       ((100 + hash(i, 1) %% 9000) / 100 + %d)::DECIMAL(9, 2) AS amount, (hash(i, 2) %% 9)::INT AS weight,
                       NULL::VARCHAR AS note, TIMESTAMP '%3$s 23:00' + to_minutes(%d) AS exported_at %s
                FROM range(%d, %d) t(i) ORDER BY hash(i, %5$d)""".formatted(
                        textIds ? "'S' || hex(hash(i))" : "i",
                        customers,
                        upload.day(),
                        upload.corrections(),
                        upload.exports(),
                        more,
                        upload.firstId(),
                        upload.firstId() + upload.rows());
    }

    @Override
    public String toString() {
        return "variable %s, rates %s, leaves out %s, %d rows, CSV %s, ids of text %s"
                .formatted(variable, rates, leavesOut, rows, csv, textIds);
    }
}
