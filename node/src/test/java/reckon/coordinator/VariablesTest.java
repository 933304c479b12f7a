package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariablesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            getvariable('v')                | 2027-01-04           | 2027-01-04T00:00:00+00:00 | true
            getvariable('v')                | 2027/1/4             | 2027-01-04 00:00:00.000   | true
            getvariable('v')                | 2027-01-04 03:00:00  | 2027-01-04T03:00:00Z      | true
            getvariable('v')                | 2027-01-04 03:00:00  | 2027-01-04 04:00:00       | false
            getvariable('v')::DATE          | 2027-01-04 03:00:00  | 2027-01-04                | true
            CAST(getvariable('V') AS DATE)  | 2027-01-04 03:00:00  | 2027-01-04 04:00:00       | true
            getvariable('v')::DATE          | 2027-01-04           | 2027-01-05                | false
            getvariable('v')                | 20270104             | 2027-01-04                | true
            getvariable('v')                | 2027-1               | 2027-01                   | true
            getvariable('v')                | 07                   | 7.0                       | true
            getvariable('v')                | 7                    | 70                        | false
            getvariable('v')                | true                 | TRUE                      | true
            """)
    void spellingsOfOneValueAreEqual(String use, String one, String other, boolean equal) {
        assertThat(values(use, one).equals(values(use, other))).isEqualTo(equal);
    }

    /** Nights of earlier releases are known by it. */
    @Test
    void theHashOfATextNeverChanges() {
        assertThat(new Variables("", new TreeMap<>(Map.of("a", "2027-01-04", "b", "2027-01-04T00:00:00Z"))).texts())
                .isEqualTo(Map.of("a", Billing.hashOf("2027-1-4"), "b", Billing.hashOf("2027-01-04T00:00:00Z")));
    }

    private static Map<String, String> values(String use, String text) {
        return new Variables("CREATE TABLE t AS SELECT " + use, new TreeMap<>(Map.of("v", text))).values();
    }
}
