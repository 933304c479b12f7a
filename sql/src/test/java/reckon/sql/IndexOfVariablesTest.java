package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reckon.plan.UniqueIndex;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

class IndexOfVariablesTest {
    private static final String SQL = """
            CREATE MACRO tonight() AS CAST(getvariable('day') AS DATE);
            CREATE TABLE lines AS FROM read_csv('gone/*.csv') WHERE depot = getvariable('depot');
            CREATE TEMP TABLE settled AS SELECT tonight() AS day;
            CREATE UNIQUE INDEX days ON settled (day);
            """;

    @Test
    void needsOnlyTheVariablesThatTheIndexReads() {
        assertThat(keys(SQL, Map.of("day", "2027/1/4"))).contains(List.of(List.of("2027-01-04")));
        assertThat(keys(SQL, Map.of("depot", "north"))).isEmpty();
        assertThat(keys(SQL, Map.of("day", "Monday"))).isEmpty();
    }

    @Test
    void aDayThatIsWrittenIntoTheSqlSaysNothingOfEarlierRuns() {
        assertThat(keys(SQL.replace("getvariable('day')", "'2027-01-05'"), Map.of("day", "2027-01-04")))
                .isEmpty();
    }

    private static Optional<List<List<String>>> keys(String sql, Map<String, String> variables) {
        return Binder.indexOfVariables(sql, "days", new BindSettings(variables, Instant.EPOCH, "UTC"))
                .map(UniqueIndex::constantKeys);
    }
}
