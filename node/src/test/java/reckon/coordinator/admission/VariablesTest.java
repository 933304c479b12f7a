package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.night.Night;

class VariablesTest {
    /** The second column is what releases 0.5.0 to 0.8.0 recorded. The first two spellings have one hash. */
    @ParameterizedTest
    @CsvSource({
        "2027-01-04, 2027-01-04,",
        "2027/1/4, 2027-01-04,",
        "20270104, 2027-01-04, 20270104",
        "2027-01, 2027-01, 2027-01",
        "2027-01-04 03:00:00, 2027-01-04,",
        "north, a hash, north",
        "south, a hash,"
    })
    void aVariableIsRecoveredOnlyIfItsHashConfirmsIt(String text, String recorded, String recovered) {
        Night earlier = new Night("UTC", "", "", of(text).hashes(), of(recorded).read(), "");
        assertThat(of("north").recoveredFrom(earlier, false).get("v")).isEqualTo(recovered);
        assertThat(of("north").recoveredFrom(earlier, true).containsKey("v")).isEqualTo(!text.equals("south"));
    }

    @Test
    void onlyPeriodsAreRecordedAsTheyAre() {
        assertThat(of("2027-01-04T03:00:00+01:00").periods()).containsValue("2027-01-04T03:00:00+01:00");
        assertThat(of("secret").periods()).isEmpty();
    }

    /** Ledgers of earlier releases have it. */
    @Test
    void theHashOfATextNeverChanges() {
        assertThat(of("2027-01-04").hashes()).containsValue(Night.hashOf("2027-1-4"));
        assertThat(of("2027-01-04T00:00:00Z").hashes()).containsValue(Night.hashOf("2027-01-04T00:00:00Z"));
    }

    private static Variables of(String text) {
        return new Variables(new TreeMap<>(Map.of("v", text)));
    }
}
