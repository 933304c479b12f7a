package reckon.sql.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.sql.Refusal;

class SessionTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aConstantThatTakesTooLongIsRefused() throws SQLException {
        try (Session session = new Session(Databases.open(Databases.Settings.reading(List.of())), 1)) {
            assertThatThrownBy(() -> session.evaluate("SELECT max(hash(i)) FROM range(1000000000000000) t(i)"))
                    .isInstanceOf(Refusal.class)
                    .hasMessage("binding the statement or computing a constant takes more than 1 s");
            assertThat(session.evaluate("1 + 1")).isEqualTo("2");
        }
    }

    @Test
    void theBindersQueriesHaveADeadline() {
        assertThat(Session.<Integer>withEmptyDatabase("UTC", Session::querySeconds))
                .isPositive();
    }
}
