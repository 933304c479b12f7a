package reckon.acceptance.fuzz;

import java.util.List;

/** SQL types that the same expressions accept. The generator leaves the exact type to DuckDB. */
enum Family {
    /** Small enough that arithmetic does not overflow. */
    INTEGER("0", "1", "2", "3", "5", "-1", "7", "20"),
    /** Up to the ends of their types: compared and hashed, but never added. */
    EXTREME("0", "1", "-1", "2147483647", "9223372036854775807"),
    DECIMAL("0.0", "1.5", "1.50", "2.25", "-3.125", "10.0"),
    /** Quarters, NaN and infinities, whose sum is the same in any order. */
    DOUBLE("0e0", "1e0", "-0.5e0", "2.25e0", "CAST('nan' AS DOUBLE)"),
    /** Any other floating-point value. */
    FRACTION("0e0", "1e0", "0.3e0", "2.5e0"),
    TEXT("''", "'a'", "'ab'", "'B'", "'é'", "'shipment-0000000001'", "'it''s'"),
    /** Text that is a number in every row that is left, though it was not in an earlier step. */
    DIGITS("'1'", "'2'"),
    DATE("DATE '2027-01-04'", "DATE '1970-01-01'", "CAST(getvariable('day') AS DATE) - 1"),
    TIMESTAMP("TIMESTAMP '2027-01-04 00:00:00'", "TIMESTAMP '2027-01-03 12:30:00'"),
    INSTANT("TIMESTAMPTZ '2027-01-04 02:00:00+02'"),
    INTERVAL("INTERVAL 1 DAY", "INTERVAL 30 DAY"),
    BOOLEAN("true", "false"),
    UUID("UUID '80000000-0000-0000-0000-000000000001'"),
    BLOB("BLOB 'a'", "BLOB '\\xFF'"),
    LIST("[1, 2]", "[0]"),
    STRUCT("{'n': 1, 's': 'a'}");

    private final String literals;

    Family(String... literals) {
        this.literals = String.join("\n", literals);
    }

    String literal(Dice dice) {
        return dice.pick(literals.lines().toList());
    }

    boolean isSummable() {
        return this == INTEGER || this == DECIMAL || this == DOUBLE;
    }

    /** Whether values that are equal can be told apart, as 0.0 and -0.0 can. */
    boolean hasTwins() {
        return this == DOUBLE || this == FRACTION || this == INTERVAL;
    }

    boolean comparesWith(Family other) {
        return this == other
                || List.of(INTEGER, DECIMAL, DOUBLE).containsAll(List.of(this, other))
                || List.of(INTEGER, EXTREME).containsAll(List.of(this, other))
                || List.of(DATE, TIMESTAMP, INSTANT).containsAll(List.of(this, other));
    }
}
