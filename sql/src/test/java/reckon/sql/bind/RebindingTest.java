package reckon.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.sql.database.Session;

class RebindingTest {
    @ParameterizedTest
    @ValueSource(strings = {"row_number()", "rank()", "dense_rank()", "ntile(4)"})
    void aRankingIsNotBoundTwice(String call) {
        assertThat(isPlain(call + " OVER (PARTITION BY x + 1 ORDER BY x)")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lag(x) OVER (ORDER BY x)",
                "sum(x) OVER (ORDER BY x RANGE 2 PRECEDING)",
                "rank(ORDER BY x) OVER (ORDER BY x RANGE 2 PRECEDING)",
                "rank() OVER (ORDER BY [x][2:])"
            })
    void otherWindowsAre(String call) {
        assertThat(isPlain(call)).isFalse();
    }

    private static boolean isPlain(String call) {
        return Session.withEmptyDatabase(
                "UTC", session -> Rebinding.isPlain(session.plan("SELECT " + call + " FROM (SELECT 1 AS x)", 1)));
    }
}
