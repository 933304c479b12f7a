package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.plan.night.Night;

class RecoveredVariablesTest {
    @Test
    void aRecordedDayDoesNotTellItsSpelling() {
        Night ofRelease8 = new Night("UTC", "", "", new Variables(day("2027/01/04")).hashes(), day("2027-01-04"), "");
        Variables tonight = new Variables(day("2027/01/05"));
        assertThat(tonight.recoveredFrom(ofRelease8, false)).isEmpty();
        assertThat(tonight.recoveredFrom(ofRelease8, true)).isEqualTo(day("2027-01-04"));
    }

    private static SortedMap<String, String> day(String text) {
        return new TreeMap<>(Map.of("day", text));
    }
}
