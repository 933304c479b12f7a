package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Pipeline;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

/** A run's variables and its clock mean the same in every statement. */
class VariablesTest {
    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 1, "SELECT DATE '2027-01-03' + i::INTEGER AS day FROM range(3) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void theCaseOfAnyLetterInANameIsIgnored() {
        Pipeline pipeline = Binder.bind(
                "test.sql",
                "CREATE TABLE t AS SELECT getvariable('état') || getvariable('ÉTAT') AS twice",
                new BindSettings(Map.of("État", "BY"), Instant.EPOCH, "UTC"),
                _ -> {
                    throw new AssertionError("no source is read");
                });
        assertThat(pipeline.toString()).contains("BYBY");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "day >= getvariable('day')",
                "coalesce(getvariable('day'), day) = day",
                "ago(INTERVAL 30 DAYS) = now() - INTERVAL 30 DAYS",
                "ago('1 day') < now() AND pg_postmaster_start_time() = now()"
            })
    void aStatementThatRunsWholeHasThemToo(String condition) {
        engine.check(
                "CREATE TABLE result AS FROM 't/*.parquet' WHERE " + condition + " LIMIT 100 PERCENT",
                InProcess.OPTIONS);
    }

    @Test
    void queryMayNameACteOrAnAlias() {
        engine.check(
                "CREATE TABLE result AS WITH z AS (SELECT 1), query(a) AS MATERIALIZED (FROM z) FROM query AS query(b)",
                InProcess.OPTIONS);
    }
}
