package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

/** Readers of nights between which the pipeline was edited. */
@ExtendWith(Office.Opener.class)
class ChangedTablesTest {
    private final Office office;

    ChangedTablesTest(Office office) {
        this.office = office;
    }

    @Test
    void sumsOfDifferentScalesAreReadTogether() {
        String night = "CREATE TABLE totals AS SELECT sum(range * %s) AS total FROM range(4)";
        office.publish("night-1", night.formatted("1"));
        office.publish("night-2", night.formatted("0.25"));
        office.publish("night-3", night.formatted("0.001"));
        String report = "CREATE TABLE shown AS SELECT total::VARCHAR FROM 'published/$own-night-*/totals/*.parquet'";
        assertThat(RunningCluster.table(office.publish("all", report), "shown"))
                .containsExactlyInAnyOrder("6.000", "1.500", "0.006");
        assertThat(RunningCluster.table(office.publish("some", report + " WHERE total > 1"), "shown"))
                .containsExactlyInAnyOrder("6.000", "1.500");
    }

    @Test
    void theReferenceMindsAMissingColumnOnlyInTheNightsThatARunOpens() throws IOException {
        office.publish("night-1", "CREATE TABLE lines AS SELECT 1 AS day");
        office.publish("night-2", "CREATE TABLE lines AS SELECT 2 AS day, 5 AS fee");
        String report = "CREATE TABLE shown AS SELECT count(fee) AS fees"
                + " FROM read_parquet('published/$own-night-*/lines/*.parquet', columns = {day: 'INT', fee: 'INT'}) WHERE day > ";
        for (int day : new int[] {1, 2}) {
            Path out = office.input.resolve("after-" + day);
            reference(report + day, out).expect(0);
            String fees = Integer.toString(2 - day);
            assertThat(RunningCluster.rows("FROM '" + out + "/shown/*.parquet'"))
                    .containsExactly(fees);
            assertThat(RunningCluster.table(office.publish("after-" + day, report + day), "shown"))
                    .containsExactly(fees);
        }
        assertThat(reference(report + 0, office.input.resolve("all")).expect(1).err())
                .contains("night-1", "has no column \"fee\"");
    }

    private Reckon.Result reference(String sql, Path out) throws IOException {
        return Reckon.call(
                "reference",
                office.file(sql),
                "--input",
                office.input,
                "--out",
                out,
                "--warehouse",
                office.warehouse());
    }
}
