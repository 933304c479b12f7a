package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;

/** JSON has a TIMESTAMPTZ in UTC, whatever the run's zone is. The expected texts are those of DuckDB 1.5.1. */
class JsonInstantsTest {
    private static final String LATE = "2027-01-04 23:30:00.5+00";
    private static final String PIPELINE = """
            CREATE VIEW t AS FROM 't/*.parquet';
            CREATE MACRO letter(v) AS to_json(v);
            CREATE TABLE result AS SELECT\s""";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder, "Europe/Berlin");
        engine.write("t", 1, "SELECT 1 AS i, TIMESTAMPTZ '" + LATE + "' AS ts");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            to_json(ts), ts::JSON, json(ts), ts.to_json() FROM t          | @,@,@,@
            row_to_json(t), {a: [ts, NULL]}::JSON FROM t                  | {"i":1,"ts":@},{"a":[@,null]}
            json_object('a', json_array(ts, 'b'), 'c', ts) FROM t         | {"a":[@,"b"],"c":@}
            json_group_array(ts), json_group_object(ts, ts) FROM t        | [@],{"2027-01-05 00:30:00.5+01":@}
            to_json(map([ts], [i])) FROM t                                | {"2027-01-05 00:30:00.5+01":1}
            `'a' || to_json(TIMESTAMPTZ '2027-01-05 00:30:00.5')`         | a@
            json_array(*COLUMNS(*)) FROM t                                | [1,@]
            letter([ts]), letter(i), to_json(ts::VARCHAR) FROM t          | [@],1,"2027-01-05 00:30:00.5+01"
            to_json(ts) FROM t GROUP BY to_json(ts) LIMIT 100 PERCENT     | @
            to_json({no: next_number('A', i), sent: ts}) FROM t           | {"no":1,"sent":@}
            (to_json({a: ts}) ->> 'a')::TIMESTAMPTZ = ts FROM t           | true
            to_json([to_timestamp(-63555000000), 'infinity']) FROM t      | ["0045-01-09 (BC) 17:20:00+00","infinity"]
            """)
    void anInstantIsWrittenInUtc(String query, String expected) {
        Path output = engine.check(PIPELINE + query, InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("SELECT COLUMNS(*)::VARCHAR FROM '" + output + "/result/*.parquet'"))
                .containsExactly(expected.replace("@", '"' + LATE + '"'));
    }

    @Test
    void oneThatBecomesJsonUnaskedIsRefused() {
        assertThatThrownBy(() -> engine.plan(PIPELINE + "json_merge_patch({a: ts}, '{}') FROM t", InProcess.OPTIONS))
                .hasMessageContaining("convert it with to_json");
        engine.check(PIPELINE + "json_merge_patch(to_json({a: ts}), '{}') FROM t", InProcess.OPTIONS);
    }

    @Test
    void soIsAMapThatHasThemAsKeysAndAsValues() {
        assertThatThrownBy(() -> engine.plan(PIPELINE + "to_json(map([ts], [ts])) FROM t", InProcess.OPTIONS))
                .hasMessageContaining("a map's key");
        engine.check(PIPELINE + "to_json(map([ts::VARCHAR], [ts])) FROM t", InProcess.OPTIONS);
    }
}
