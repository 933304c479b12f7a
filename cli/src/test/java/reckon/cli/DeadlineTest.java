package reckon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineTest {
    private static final ZonedDateTime NOW = ZonedDateTime.parse("2027-01-04T23:00+01:00[Europe/Berlin]");

    @ParameterizedTest
    @CsvSource({
        "90, 2027-01-04T22:01:30Z",
        "1.5s, 2027-01-04T22:00:01.500Z",
        "15m, 2027-01-04T22:15:00Z",
        "2h, 2027-01-05T00:00:00Z",
        "23:30, 2027-01-04T22:30:00Z",
        "06:00, 2027-01-05T05:00:00Z",
        "2027-01-05T06:00, 2027-01-05T05:00:00Z",
        "2027-01-05T06:00Z, 2027-01-05T06:00:00Z",
        "2027-01-05T06:00-05:00, 2027-01-05T11:00:00Z"
    })
    void reads(String text, String instant) {
        assertThat(Deadline.parse(text, NOW)).isEqualTo(instant);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-03-28T12:00+02:00, 02:30, 2027-03-29T00:30:00Z",
        "2027-03-27T23:00+01:00, 04:00, 2027-03-28T02:00:00Z",
        "2027-10-31T02:45+02:00, 02:30, 2027-10-31T01:30:00Z",
        "2027-10-30T23:00+02:00, 02:30, 2027-10-31T00:30:00Z"
    })
    void aTimeOfDayIsTheNextOneAcrossAChangeOfSummerTime(String now, String text, String instant) {
        assertThat(Deadline.parse(text, ZonedDateTime.parse(now + "[Europe/Berlin]")))
                .isEqualTo(instant);
    }

    @Test
    void aTimeOfDayThatHasJustPassedIsSaidToBeTomorrow() {
        assertThat(Deadline.describe(Deadline.parse("22:55", NOW), NOW))
                .isEqualTo("The deadline is 2027-01-05T22:55+01:00 (Europe/Berlin), tomorrow, in 23 h 55 min 0 s.");
    }

    @Test
    void refusesWithExamples() {
        assertThatThrownBy(() -> Deadline.parse("soon", NOW))
                .hasMessageContaining("'soon'")
                .hasMessageContaining("06:00");
    }
}
