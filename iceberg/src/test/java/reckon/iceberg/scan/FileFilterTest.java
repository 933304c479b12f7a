package reckon.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Type;

class FileFilterTest {
    private static final Type DATE = Type.of(Type.Kind.DATE);
    private static final Type INSTANT = Type.of(Type.Kind.TIMESTAMPTZ);

    private static boolean passes(Expr filter, String icebergType, Object value) {
        Schema schema = new Schema(Types.NestedField.optional(1, "a.b", Types.fromPrimitiveString(icebergType)));
        GenericRecord row = GenericRecord.create(schema);
        row.set(0, value);
        return new Evaluator(schema.asStruct(), FileFilter.of(filter, schema, 2)).eval(row);
    }

    private static Expr compare(Type type, Comparison comparison, String text) {
        return new Expr.Compare(comparison, new Column(0, "a.b", type).ref(), new Expr.Literal(type, text));
    }

    private static Expr dayOf(Type type, Comparison comparison) {
        return new Expr.Compare(
                comparison,
                new Expr.Cast(new Column(0, "a.b", type).ref(), DATE, false),
                new Expr.Literal(DATE, "1970-01-01"));
    }

    private static boolean holds(Comparison comparison, long micros, int zoneHours) {
        long day = LocalDate.ofInstant(Instant.EPOCH.plusNanos(micros * 1000), ZoneOffset.ofHours(zoneHours))
                .toEpochDay();
        return comparison.sql().contains(day < 0 ? "<" : day > 0 ? ">" : "=");
    }

    /** As the library judges a file by its bounds. Format 3 may have promoted the column since the file was written. */
    private static boolean opens(Expr filter, org.apache.iceberg.types.Type written, Object only) {
        Schema schema = new Schema(Types.NestedField.optional(1, "a.b", Types.TimestampType.withoutZone()));
        Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(written, only));
        DataFile file = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("a.parquet")
                .withFileSizeInBytes(9)
                .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, bounds, bounds))
                .build();
        return new InclusiveMetricsEvaluator(schema, FileFilter.of(filter, schema, 3)).eval(file);
    }

    @ParameterizedTest
    @CsvSource({
        "EQUAL, 2027-01-04 00:00:00, 4",
        "GREATER_OR_EQUAL, 2027-01-04 00:00:00, 4 5",
        "GREATER, 2027-01-03 23:00:00, 4 5",
        "LESS, 2027-01-04 00:00:01, 3 4",
        "LESS_OR_EQUAL, 2027-01-04 00:00:00, 3 4"
    })
    void boundsOfAPromotedColumnCountDaysInOlderFiles(Comparison comparison, String time, String days) {
        Type local = Type.of(Type.Kind.TIMESTAMP);
        Expr filter = compare(local, comparison, time);
        Expr ofDate = new Expr.Compare(
                Comparison.EQUAL,
                new Expr.Cast(new Column(0, "a.b", local).ref(), DATE, false),
                new Expr.Literal(DATE, "2027-01-04"));
        for (int day = 3; day <= 5; day++) {
            int stored = (int) LocalDate.of(2027, 1, day).toEpochDay();
            boolean passes = days.contains(Integer.toString(day));
            assertThat(opens(filter, Types.TimestampType.withoutZone(), TimeUnit.DAYS.toMicros(stored)))
                    .isEqualTo(passes);
            // Also opened are the day of a strict limit, and under an upper limit any day, which seems to lie in 1970.
            assertThat(opens(filter, Types.DateType.get(), stored))
                    .isEqualTo(passes
                            || time.startsWith("2027-01-0" + day)
                            || comparison.sql().contains("<"));
            assertThat(opens(ofDate, Types.DateType.get(), stored)).isEqualTo(day == 4);
        }
    }

    @Test
    void theDateOfALocalTimeIsExactAndThatOfAnInstantHoldsInEveryZone() {
        for (Comparison comparison : List.of(
                Comparison.LESS,
                Comparison.LESS_OR_EQUAL,
                Comparison.EQUAL,
                Comparison.GREATER_OR_EQUAL,
                Comparison.GREATER)) {
            for (long hour = -72; hour <= 72; hour++) {
                for (long micros : List.of(hour * 3_600_000_000L - 1, hour * 3_600_000_000L)) {
                    assertThat(passes(dayOf(Type.of(Type.Kind.TIMESTAMP), comparison), "timestamp", micros))
                            .isEqualTo(holds(comparison, micros, 0));
                    if (holds(comparison, micros, -18)
                            || holds(comparison, micros, 0)
                            || holds(comparison, micros, 18)) {
                        assertThat(passes(dayOf(INSTANT, comparison), "timestamptz", micros))
                                .isTrue();
                    }
                }
            }
        }
    }

    @Test
    void comparesExactValues() {
        Expr dear = compare(Type.decimal(9, 2), Comparison.EQUAL, "1.5");
        assertThat(passes(dear, "decimal(9,2)", new BigDecimal("1.50"))).isTrue();
        assertThat(passes(dear, "decimal(9,2)", new BigDecimal("0.15"))).isFalse();
        Expr late = compare(INSTANT, Comparison.GREATER, "1970-01-01 02:00:00+02");
        assertThat(passes(late, "timestamptz", 1L)).isTrue();
        assertThat(passes(late, "timestamptz", 0L)).isFalse();
        assertThat(passes(compare(Type.VARCHAR, Comparison.GREATER, "\uFFFD"), "string", "\uD83D\uDE00"))
                .isTrue();
    }

    @Test
    void whatHasNoExactCounterpartSkipsNothing() {
        assertThat(passes(compare(Type.DOUBLE, Comparison.EQUAL, "0.0"), "double", -0.0))
                .isTrue();
        assertThat(passes(compare(DATE, Comparison.LESS, "infinity"), "date", 0))
                .isTrue();
        assertThat(passes(compare(INSTANT, Comparison.EQUAL, "1970-01-01 09:00:00"), "timestamptz", 0L))
                .isTrue();
        assertThat(passes(
                        compare(INSTANT, Comparison.EQUAL, "1970-01-01 00:00:01+00"), "timestamptz_ns", 1_000_000_000L))
                .isTrue();
        assertThat(passes(new Expr.Not(compare(Type.DOUBLE, Comparison.EQUAL, "1")), "double", 2.0))
                .isTrue();
    }
}
