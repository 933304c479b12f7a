package reckon.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectTableTest {
    @ParameterizedTest
    @CsvSource({
        "= true, true",
        "= not false, true",
        "= 1 > false, true",
        "= false, false",
        ":= FALSE, false",
        "=> false, false"
    })
    void onlyAPlainFalseGoesWithoutTheTable(String value, boolean hasTable) {
        String sql = "CREATE TABLE t AS FROM read_csv('a.csv', store_rejects " + value + ")";
        assertThat(RejectTable.addTo(sql, 10).contains("reject_errors")).isEqualTo(hasTable);
    }
}
