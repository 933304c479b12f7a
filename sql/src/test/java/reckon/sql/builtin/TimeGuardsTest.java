package reckon.sql.builtin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.sql.database.Session;

class TimeGuardsTest {
    @ParameterizedTest
    @ValueSource(strings = {"BST", "ist", "UTC+05:30", "UTC-330"})
    void aRunCannotHaveAZoneThatIsMisread(String zone) {
        assertThatThrownBy(() -> hourAtEpoch(zone)).hasMessageContaining("would be misread");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Asia/Kolkata", "GMT+05:30", "UTC+05:00", "UTC+5"})
    void otherZonesAreTaken(String zone) {
        assertThat(hourAtEpoch(zone)).isEqualTo("5");
    }

    private static String hourAtEpoch(String zone) {
        return Session.withEmptyDatabase(
                zone, session -> session.column("SELECT hour(to_timestamp(0))").getFirst());
    }
}
