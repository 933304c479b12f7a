package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** Values for which Parquet's nearest type is too coarse, from a cluster's warehouse to {@code reckon compare}. */
@ExtendWith(Office.Opener.class)
class ExactValuesTest {
    private static final String SQL = """
            CREATE TABLE total AS SELECT sum(cents) + 0 AS cents FROM 'a.parquet';
            CREATE TABLE wait AS SELECT to_microseconds(min(cents) + 1000) AS wait FROM 'a.parquet';
            CREATE TABLE opens AS SELECT ('12:00:00+0' || count(*))::TIMETZ AS opens FROM 'a.parquet';
            """;

    @Test
    void theyArePublishedExactlyAndTheReferenceNoticesTheLeastDifference(Office office) throws IOException {
        office.write("a.parquet", "FROM (VALUES (9007199254740992), (1)) t(cents)");
        JsonNode run = office.publish("first", SQL);
        assertThat(RunningCluster.table(run, "total")).containsExactly("9007199254740993");
        assertThat(RunningCluster.table(run, "wait")).containsExactly("00:00:00.001001");
        assertThat(RunningCluster.table(run, "opens")).containsExactly("12:00:00+02");

        compare(office, run, "same", SQL).expect(0);
        String lossy = SQL.replace("+ 0", "- 1").replace("+ 1000", "+ 999").replace("12:00:00+0", "12:00:00-0");
        Reckon.Result differences = compare(office, run, "lossy", lossy).expect(1);
        assertThat(differences.out() + differences.err()).contains(List.of("total", "wait", "opens"));
    }

    private static Reckon.Result compare(Office office, JsonNode run, String name, String sql) throws IOException {
        Path out = office.input.resolve(name);
        Path file = Files.writeString(office.input.resolve(name + ".sql"), sql);
        Reckon.call("reference", file, "--input", office.input, "--out", out).expect(0);
        return Reckon.call("compare", out, run.path("output").asString());
    }
}
