package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reckon.sql.NativeCalls;
import reckon.sql.exact.Amount;
import reckon.sql.exact.AmountText;
import reckon.sql.exact.Program;

/**
 * The functions that run a {@link Program}, in every database. Each takes its words and then its operands:
 * {@code "exact double"('? ? / ? round', price, 0.8, 2)}. They differ in the type of their result.
 */
public enum ExactFunctions {
    DOUBLE("exact double", 11),
    /** An {@link AmountText}, which can be an operand again. Several, with spaces between them, stand for their sum. */
    FRACTION("exact fraction", 17),
    /** A HUGEINT. What does not fit raises. */
    UNITS("exact whole", 16),
    /** A HUGEINT, or NULL. */
    TRIED_UNITS("exact tried whole", 16);

    /** Rounds one quotient exactly, also where no plan carries fractions. Its last argument names another rounding. */
    static final String ROUND_QUOTIENT = """
            CREATE MACRO round_quotient(a, b, digits) AS "exact double"('? ? / ? round', +a, +b, CAST(digits AS INTEGER)), \
            (a, b, digits, rounding) AS "exact double"('? ? / ? ' || CASE WHEN rounding IN ('round', 'round_even', 'ceil', 'floor', 'trunc') \
            THEN rounding END, +a, +b, CAST(digits AS INTEGER))""";

    private static final int FLOAT = 10;
    private static final int SQL_NULL = 36;
    private static final int STRING_BYTES = 16;
    private static final int LONGEST_INLINED = 12;

    private static final long CALLBACK =
            NativeCalls.callback(MethodHandles.lookup(), FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

    public final String function;

    /** Its {@code duckdb_type}. */
    private final int result;

    ExactFunctions(String function, int result) {
        this.function = function;
        this.result = result;
    }

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        for (ExactFunctions each : values()) {
            ScalarApi.addVariadic(connection, each.function, each.result, each.ordinal() + 1L, CALLBACK);
        }
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static void execute(long call, long chunk, long output) {
        ScalarApi.reportingFailure(call, tag -> values()[tag - 1].compute(chunk, output));
    }

    private void compute(long chunk, long output) {
        int rows = (int) ScalarApi.DATA_CHUNK_GET_SIZE.call(chunk);
        if (rows == 0) {
            return;
        }
        long words = ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        if (!isValid(ScalarApi.VECTOR_GET_VALIDITY.call(words), 0)) {
            throw new ArithmeticException("an exact formula is NULL");
        }
        List<Program.Values> operands = LongStream.range(1, ScalarApi.DATA_CHUNK_GET_COLUMN_COUNT.call(chunk))
                .mapToObj(index -> operand(ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, index)))
                .toList();
        Program.Values program = Program.of(textAt(ScalarApi.VECTOR_GET_DATA.call(words), 0), operands);
        ScalarApi.VECTOR_ENSURE_VALIDITY_WRITABLE.call(output);
        long validity = ScalarApi.VECTOR_GET_VALIDITY.call(output);
        long results = ScalarApi.VECTOR_GET_DATA.call(output);
        WholeNumbers units = new WholeNumbers(results, 2 * Long.BYTES, true, 0, 0);
        try (Arena arena = Arena.ofConfined()) {
            long valid = 0;
            for (int row = 0; row < rows; row++) {
                valid = row % Long.SIZE == 0 ? -1 : valid;
                Amount value = program.at(row);
                if (value == null) {
                    valid &= ~(1L << row);
                } else if (this == DOUBLE) {
                    MEMORY.set(JAVA_DOUBLE, results + (long) row * Double.BYTES, value.toDouble());
                } else if (this == FRACTION) {
                    ScalarApi.VECTOR_ASSIGN_STRING_ELEMENT.call(
                            output,
                            row,
                            arena.allocateFrom(AmountText.of(value)).address());
                } else if (!units.set(row, value)) {
                    if (this == UNITS) {
                        throw new ArithmeticException("Could not cast value "
                                + (Double.isFinite(value.toDouble()) ? "of more than 38 digits" : value.toDouble())
                                + " to an exact number, because it is out of range");
                    }
                    valid &= ~(1L << row);
                }
                MEMORY.set(JAVA_LONG, validity + (long) (row / Long.SIZE) * Long.BYTES, valid);
            }
        }
    }

    private static Amount sumOf(String texts) {
        return texts.indexOf(' ') < 0
                ? AmountText.parse(texts)
                : Stream.of(texts.split(" "))
                        .map(AmountText::parse)
                        .reduce(Amount::plus)
                        .orElseThrow();
    }

    private static Program.Values operand(long vector) {
        int type = WholeNumbers.typeOf(vector);
        long values = ScalarApi.VECTOR_GET_DATA.call(vector);
        long validity = ScalarApi.VECTOR_GET_VALIDITY.call(vector);
        if (type == SQL_NULL) {
            return _ -> null;
        }
        if (type == FRACTION.result) {
            return row -> isValid(validity, row) ? sumOf(textAt(values, row)) : null;
        }
        if (type == DOUBLE.result) {
            return row -> isValid(validity, row)
                    ? new Amount.Inexact(MEMORY.get(JAVA_DOUBLE, values + (long) row * Double.BYTES))
                    : null;
        }
        if (type == FLOAT) {
            return row -> isValid(validity, row)
                    ? new Amount.Inexact(MEMORY.get(JAVA_FLOAT, values + (long) row * Float.BYTES))
                    : null;
        }
        WholeNumbers numbers = WholeNumbers.of(vector)
                .orElseThrow(() -> new ArithmeticException("an operand of an exact formula is no exact number"));
        return row -> isValid(validity, row) ? numbers.at(row) : null;
    }

    private static boolean isValid(long validity, int row) {
        return ((ScalarApi.validFrom(validity, row & -Long.SIZE) >>> row) & 1) != 0;
    }

    /** A {@code duckdb_string_t} has its length, and then a short text itself, or a prefix and a pointer. */
    private static String textAt(long strings, int row) {
        long string = strings + (long) row * STRING_BYTES;
        byte[] bytes = new byte[MEMORY.get(JAVA_INT, string)];
        long start =
                bytes.length <= LONGEST_INLINED ? string + Integer.BYTES : MEMORY.get(JAVA_LONG, string + Long.BYTES);
        MemorySegment.copy(MEMORY, JAVA_BYTE, start, bytes, 0, bytes.length);
        return new String(bytes, US_ASCII);
    }
}
