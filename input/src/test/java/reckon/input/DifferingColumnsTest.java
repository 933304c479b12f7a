package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Source;

/** The odd file is listed first, and then last. */
class DifferingColumnsTest extends InputFixture {
    @ParameterizedTest
    @CsvSource({"a, parquet", "z, parquet", "a, csv", "z, csv"})
    void reorderedExtraAndMissingColumnsAreMatchedByNameOrRefused(String odd, String format) throws Exception {
        input.copy("SELECT 1 AS id, 2 AS kg, 3 AS note", "m." + format);
        input.copy("SELECT 9 AS extra, 2 AS KG, 1 AS id", odd + "." + format);
        Source source = input.pin("*." + format);
        assertThat(input.scan(source, "id")).containsExactly("1", "1");
        assertThat(input.scan(source, "kg", "KG")).containsExactly("2", "2");
        assertFails(DATA, () -> input.scan(source, "note"), odd + "." + format, "\"note\"", "union_by_name");
        assertFails(DATA, () -> input.scan(source, "extra"), "m." + format, "\"extra\"");
        input.assertReadsAsStock("*." + format, "union_by_name", "true");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "1234567.25::DECIMAL(9,2)~1.005::DECIMAL(9,3)~DECIMAL(10,3)",
                "-12.25::DECIMAL(38,2)~1.005::DECIMAL(38,3)~DECIMAL(38,3)",
                "-12.25::DECIMAL(38,2)~1.0005::DECIMAL(18,4)~DECIMAL(38,4)",
                "5000000000~0.5::DECIMAL(38,20)~DECIMAL(38,20)",
                "[-12.25::DECIMAL(38,2)]~[1.005::DECIMAL(38,3)]~DECIMAL(38,3)[]",
                "1::INTEGER~5000000000~BIGINT",
                "-1::INTEGER~4000000000::UINTEGER~BIGINT",
                "1::INTEGER~0.5::DECIMAL(4,1)~DECIMAL(11,1)",
                "1::INTEGER~0.1::FLOAT~DOUBLE",
                "DATE '2027-01-04'~TIMESTAMP '2027-01-04 10:00:00'~TIMESTAMP",
                "[1]~[5000000000]~BIGINT[]"
            })
    void rescaledColumnsAreWidenedWithoutLoss(String narrow, String wide, String type) throws Exception {
        for (String[] values : new String[][] {{narrow, wide}, {wide, narrow}}) {
            input.copy("SELECT " + values[0] + " AS v", "a.parquet");
            input.copy("SELECT " + values[1] + " AS v", "b.parquet");
            Source source = input.pin("*.parquet");
            assertThat(Input.schema(source)).containsExactly("v " + type);
            String rows = "VALUES ((%s)::%s), ((%s)::%2$s)".formatted(values[0], type, values[1]);
            assertThat(input.scan(source)).isEqualTo(input.expected(source, rows));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.parquet", "z.parquet"})
    void aTypeThatWouldLoseValuesIsRefused(String odd) throws Exception {
        input.copy("SELECT 1::BIGINT AS v", "m.parquet");
        input.copy("SELECT 2::BIGINT AS v", "n.parquet");
        input.copy("SELECT 0.5::DOUBLE AS v", odd);
        assertFails(DATA, () -> input.scan(input.pin("*.parquet")), odd, "\"v\"", "DOUBLE", "BIGINT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "[%s]"})
    void aDecimalWithoutRoomForAnotherFilesScaleIsRefused(String shape) throws Exception {
        input.copy("SELECT " + shape.formatted("0.005::DECIMAL(38,3)") + " AS v", "fine.parquet");
        String most = "9".repeat(35);
        input.copy("SELECT " + shape.formatted(most + "::DECIMAL(38,2)") + " AS v", "large.parquet");
        assertThat(input.scan(input.pin("*.parquet"))).hasSize(2);
        input.copy("SELECT " + shape.formatted("(" + most + " + 1)::DECIMAL(38,2)") + " AS v", "large.parquet");
        assertFails(DATA, () -> input.scan(input.pin("*.parquet")), "large.parquet", "column v", "1" + "0".repeat(35));
    }

    @Test
    void aFoldersKeyFillsAColumnThatOtherFilesStore() throws Exception {
        input.copy("SELECT 1 AS v, 7 AS depot", "a.parquet");
        input.copy("SELECT 2 AS v", "depot=8/b.parquet");
        assertThat(input.scan(input.pin("**/*.parquet", "union_by_name", "true")))
                .containsExactly("1, 7", "2, 8");
    }

    @Test
    void aLegacyListOfOneFieldStructsIsNotFlattened() throws Exception {
        try (InputStream stream = getClass().getResourceAsStream("spark-legacy-list.parquet")) {
            input.write("a.parquet", stream.readAllBytes());
        }
        Source source = input.pin("a.parquet");
        assertThat(input.scan(source, "grid")).containsExactly("[[0, 1]]");
        assertThatThrownBy(() -> input.scan(source)).hasMessageContainingAll("a.parquet", "parcels", "legacy");
    }
}
