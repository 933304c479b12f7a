package reckon.acceptance.nights;

import java.util.Arrays;
import java.util.Map;

/** The two usual declarations, each with a pipeline that invoices shipments. */
enum Claim {
    DAY("""
            CREATE TEMP TABLE settled AS SELECT $day AS day;
            CREATE UNIQUE INDEX $own_days ON settled (day);
            """),
    IDS("CREATE UNIQUE INDEX $own_shipments ON lines (shipment);\n");

    static final String EVENTS = "read_csv('events/*.csv', types = {amount: 'DECIMAL(12,2)'})";

    private static final String TODAY = "CAST(getvariable('day') AS DATE)";

    private final String declaration;

    Claim(String declaration) {
        this.declaration = declaration;
    }

    String declaration() {
        return declaration.replace("$day", TODAY);
    }

    /** @param lines what is billed. In it, {@code $events} stands for the depots' files and {@code $day} for the day. */
    String billing(String lines) {
        return undeclared(lines) + declaration();
    }

    static String undeclared(String lines) {
        return """
                CREATE TEMP TABLE lines AS %s;
                CREATE TABLE invoices AS
                SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS invoice_no, customer, sum(amount) AS total
                FROM lines GROUP BY customer;
                """.formatted(lines.replace("$events", EVENTS).replace("$day", TODAY));
    }

    /** A query for shipments of that day of January. Every thousand have the same customers and amounts. */
    static String shipments(int first, int count, int day) {
        return """
                SELECT i AS shipment, i %% 20 AS customer, make_date(2027, 1, %d) AS day, 4.90 + i %% 5 AS amount
                FROM range(%d, %d) t(i)""".formatted(day, first, first + count);
    }

    /** The fields of a request for that day of January, and then the others. */
    static Object[] on(int day, Object... others) {
        Object[] fields = Arrays.copyOf(others, others.length + 2);
        fields[others.length] = "variables";
        fields[others.length + 1] = Map.of("day", "2027-01-%02d".formatted(day));
        return fields;
    }
}
