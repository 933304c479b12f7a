package reckon.input.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.USAGE;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.InputFixture;
import reckon.plan.Source;

/** A type is a text, which a variable can give. */
class DeclaredTypesTest extends InputFixture {
    private Source pin(String option, String column, String type) throws Exception {
        input.write("k=1/a.csv", "id\n1\n");
        return input.pin("*/a.csv", option, "{%s: '%s'}".formatted(column, type));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INTEGER) + CAST(1 AS DOUBLE",
                "INTEGER); SELECT (1",
                "INTEGER) --",
                "INTEGER), (1",
                "INTEGER) FROM range(3",
                "INTEGER)::DECIMAL(9,2",
                "INTEGER) WHERE (true",
                "INTEGER) UNION SELECT (1.5",
                "DECIMAL((SELECT 9), 2)",
                "DECIMAL(4 + 5, 2)",
                "INTEGER[1 + 1]"
            })
    void aTypeNeverBecomesSql(String type) {
        assertFails(USAGE, () -> pin("types", "id", type), "is not supported");
        assertFails(USAGE, () -> pin("columns", "id", type), "is not supported");
        assertFails(USAGE, () -> pin("hive_types", "k", type), "is not supported");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"int8 | BIGINT", "numeric( 9, 2 ) | DECIMAL(9,2)", "double precision | DOUBLE", "int[] | INTEGER[]"
            })
    void anySpellingOfOneTypeIsTaken(String type, String expected) throws Exception {
        assertThat(pin("types", "id", type).fields().getFirst().type().sql()).isEqualTo(expected);
    }
}
