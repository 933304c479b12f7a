package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.util.List;
import java.util.function.DoubleBinaryOperator;

/**
 * A function of one or two numbers that Java computes on DuckDB's vectors. Its result has the type of its first parameter,
 * and is NULL if an argument is.
 *
 * @param formula of the first and the last argument. It throws {@link ArithmeticException} for a bad one.
 */
record NumberOverload(String name, List<Width> parameters, DoubleBinaryOperator formula) {
    enum Width {
        INTEGER(4),
        FLOAT(10),
        DOUBLE(11);

        /** Its {@code duckdb_type}. */
        final int code;

        Width(int code) {
            this.code = code;
        }

        private double read(long values, long row) {
            return switch (this) {
                case INTEGER -> MEMORY.get(JAVA_INT, values + row * Integer.BYTES);
                case FLOAT -> MEMORY.get(JAVA_FLOAT, values + row * Float.BYTES);
                case DOUBLE -> MEMORY.get(JAVA_DOUBLE, values + row * Double.BYTES);
            };
        }
    }

    void compute(long chunk, long output) {
        long rows = ScalarApi.DATA_CHUNK_GET_SIZE.call(chunk);
        long first = ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        long last = ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, parameters.size() - 1L);
        long firstValues = ScalarApi.VECTOR_GET_DATA.call(first);
        long lastValues = ScalarApi.VECTOR_GET_DATA.call(last);
        long firstValidity = ScalarApi.VECTOR_GET_VALIDITY.call(first);
        long lastValidity = ScalarApi.VECTOR_GET_VALIDITY.call(last);
        ScalarApi.VECTOR_ENSURE_VALIDITY_WRITABLE.call(output);
        long validity = ScalarApi.VECTOR_GET_VALIDITY.call(output);
        long results = ScalarApi.VECTOR_GET_DATA.call(output);
        Width firstWidth = parameters.getFirst();
        Width lastWidth = parameters.getLast();
        for (long start = 0; start < rows; start += Long.SIZE) {
            long valid = ScalarApi.validFrom(firstValidity, start) & ScalarApi.validFrom(lastValidity, start);
            MEMORY.set(JAVA_LONG, validity + start / Byte.SIZE, valid);
            for (long row = start; row < Math.min(rows, start + Long.SIZE); row++) {
                if (((valid >>> (row - start)) & 1) != 0) {
                    double result =
                            formula.applyAsDouble(firstWidth.read(firstValues, row), lastWidth.read(lastValues, row));
                    if (firstWidth == Width.FLOAT) {
                        MEMORY.set(JAVA_FLOAT, results + row * Float.BYTES, (float) result);
                    } else {
                        MEMORY.set(JAVA_DOUBLE, results + row * Double.BYTES, result);
                    }
                }
            }
        }
    }
}
