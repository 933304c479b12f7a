package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Office.Opener.class)
class PastDeadlineTest {
    /** A plan that takes seconds is given up before it reaches the ledger. */
    @Test
    void isNotCalledAWait(Office office) {
        assertThat(office.submit("late", "CREATE TABLE t AS SELECT 1 AS id;", "deadline", "2020-01-01T00:00:00Z")
                        .path("error")
                        .asString(""))
                .containsPattern("passed while the run (had not yet reached a leader|was planned)");
    }
}
