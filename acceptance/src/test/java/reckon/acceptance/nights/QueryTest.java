package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Reckon;

@ExtendWith(Office.Opener.class)
class QueryTest {
    private static final String VALUES = """
            SELECT * FROM (VALUES (12345678901234567890.10, 'a,"b"', true), (NULL, '', NULL), (-0.50, '7', false)) t(amount, note, paid)
            ORDER BY amount NULLS LAST;""";

    @Test
    void eachFormatKeepsEveryDigitAndTellsNullFromText(Office office) {
        assertThat(query(office, VALUES).expect(0).out()).isEqualTo("""
                                 amount  note   paid
                -----------------------  -----  -----
                                  -0.50  7      false
                12345678901234567890.10  a,"b"  true
                                   NULL         NULL
                (3 rows)
                """);
        assertThat(query(office, VALUES, "--csv").expect(0).out().lines())
                .containsExactly(
                        "amount,note,paid", "-0.50,7,false", "12345678901234567890.10,\"a,\"\"b\"\"\",true", ",\"\",");
        assertThat(query(office, VALUES, "--json").expect(0).out()).isEqualTo("""
                {"columns":["amount","note","paid"],"rows":[
                {"amount":-0.50,"note":"7","paid":false},
                {"amount":12345678901234567890.10,"note":"a,\\"b\\"","paid":true},
                {"amount":null,"note":"","paid":null}
                ]}
                """);
    }

    @Test
    void aResultOfSeveralFilesAndPagesComesInItsOrder(Office office) {
        int rows = 600_000;
        office.write("a.parquet", "SELECT range AS id FROM range(" + rows + ")");

        List<String> lines = query(
                        office,
                        "SELECT id, md5(id::VARCHAR) FROM 'a.parquet' ORDER BY id % 2, -id",
                        "--input",
                        office.input,
                        "--csv")
                .expect(0)
                .out()
                .lines()
                .skip(1)
                .toList();

        assertThat(lines.stream()
                        .mapToLong(line -> Long.parseLong(line.split(",")[0]))
                        .toArray())
                .isEqualTo(LongStream.range(0, rows)
                        .map(i -> i < rows / 2 ? rows - 2 - 2 * i : 2 * rows - 1 - 2 * i)
                        .toArray());
    }

    @Test
    void itReadsWhatIsPublishedAndLeavesNothingBehind(Office office) {
        office.publish("monday", "CREATE TABLE $own AS SELECT range AS cents FROM range(5)");

        assertThat(query(
                                office,
                                "CREATE MACRO gross(x) AS 2 * x; SELECT sum(gross(cents)) AS total FROM 'published/$own-*/$own/*.parquet'",
                                "--csv")
                        .expect(0)
                        .out())
                .isEqualTo("total\n20\n");
        assertThat(query(office, "FROM 'published/$own-*/$own/*.parquet' WHERE cents > 9", "--csv")
                        .expect(0)
                        .out())
                .isEqualTo("cents\n");
        assertThat(query(office, "SELECT error('no rate')").expect(1).err()).contains("no rate");
        assertThat(office.call(List.of("status", "--json")).expect(0).out()).doesNotContain("query-");
    }

    @Test
    void whatIsNoQueryIsRefusedWithAWayOn(Office office) {
        assertThat(query(office, "CREATE TABLE t AS SELECT 1").expect(2).err()).contains("one SELECT", "--dry-run");
        assertThat(query(office, "SELECT next_number('S', 1)").expect(2).err()).contains("draws no numbers");
        assertThat(query(office, "FROM 'a.parquet'").expect(2).err()).contains("--input");
        assertThat(query(office, "CREATE VIEW v AS SELECT 1;\nSELECT nothing FROM v")
                        .expect(2)
                        .err())
                .contains("the query:2");
    }

    private static Reckon.Result query(Office office, String sql, Object... options) {
        return office.call(List.of("query", sql), options);
    }
}
