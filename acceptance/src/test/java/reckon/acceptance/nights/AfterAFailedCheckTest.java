package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** What a run leaves that has failed a check. */
@ExtendWith(Office.Opener.class)
class AfterAFailedCheckTest {
    private static final Pattern SHOWN_ID = Pattern.compile("'id': (\\d+)");

    @Test
    void theKeptRowsOfASpotCheckAreThoseThatItFound(Office office) {
        assertThat(keepsWhatItFound(office, "hashed", "hash(id) % 1000 = 0")).isTrue();

        boolean keeps = keepsWhatItFound(office, "drawn", "random() < 0.001");

        ExpectedToFail.because(
                "they would be drawn again, so none are kept",
                () -> assertThat(keeps).isTrue());
    }

    @Test
    void noRowsAreKeptThatAnotherDrawHasChosen(Office office) {
        JsonNode failed = office.submit("mixed", """
                CREATE TABLE $own AS SELECT range AS id, uuid() AS ticket, random() AS lot FROM range(100000);
                CREATE CHECK spot_check AS SELECT id FROM $own WHERE lot < 0.001;
                CREATE CHECK small AS SELECT id, ticket FROM $own WHERE id < 3;
                SELECT id AS drawn FROM $own WHERE random() < 0.001;""");
        assertThat(failed.path("error").asString()).contains("spot_check", "small", "drawn");
        JsonNode findings = office.status(failed.path("findings").asString()).orElseThrow();
        assertThat(RunningCluster.table(findings, "small")).hasSize(3);
        JsonNode kept = office.call(List.of("output", failed.path("findings").asString(), "--json"))
                .expect(0)
                .json();
        assertThat(kept.path("tables").propertyNames()).containsExactly("small");
    }

    private static boolean keepsWhatItFound(Office office, String key, String sample) {
        JsonNode failed = office.submit(key, """
                CREATE TABLE $own AS SELECT range AS id FROM range(100000);
                CREATE CHECK spot_check AS SELECT id FROM $own WHERE
                """ + sample);
        String report = failed.path("error").asString();
        List<String> shown =
                SHOWN_ID.matcher(report).results().map(id -> id.group(1)).toList();
        assertThat(shown).as(report).hasSizeGreaterThan(1);
        if (!failed.hasNonNull("findings")) {
            return false;
        }
        List<String> kept = RunningCluster.table(
                office.status(failed.path("findings").asString()).orElseThrow(), "spot_check");
        assertThat(kept).containsAll(shown);
        assertThat(report).contains("found " + kept.size() + " rows");
        return true;
    }

    @Test
    void aTableThatIsCalledTodayKeepsItsCheckpoints(Office office) {
        for (int file = 0; file < 2; file++) {
            office.write(file + ".parquet", "SELECT hash(i, " + file + ") % 1000000 AS a FROM range(600000) t(i)");
        }

        assertThat(goesOnFromCheckpoints(office, "today")).isTrue();
    }

    /** Checkpoints are stored in the background, so one second submission may come too early for them. */
    private static boolean goesOnFromCheckpoints(Office office, String table) {
        for (int night = 0; night < 3; night++) {
            String key = table + "-" + night;
            String costly = "sha256(".repeat(12) + "a || '" + key + "'" + ")".repeat(12);
            String sql = """
                    CREATE TEMP TABLE %1$s AS SELECT left(%2$s, 1) AS k, count(*) AS n FROM '*.parquet' GROUP BY ALL;
                    CREATE TABLE $own AS FROM %1$s;""".formatted(table, costly);
            JsonNode failed = office.submit(key, sql + "SELECT * FROM " + table + " WHERE n > 0;");
            assertThat(failed.path("error").asString()).contains("16 rows");
            if (office.publish(key, sql).path("reused_files").asInt() == 2) {
                return true;
            }
        }
        return false;
    }
}
