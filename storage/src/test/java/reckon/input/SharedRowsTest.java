package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.input.SharedRows.Likeness.ALIKE;
import static reckon.input.SharedRows.Likeness.OTHER;
import static reckon.input.SharedRows.Likeness.OTHER_AMOUNTS;
import static reckon.input.SharedRows.Likeness.SAME_EVENTS;
import static reckon.input.SharedRows.Likeness.UNRELATED;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.SharedRows.Likeness;
import reckon.plan.TaskReport.OutputFile;

class SharedRowsTest {
    private static final List<String> NUMBERED = List.of("no");
    private static final Instant WRITTEN = Instant.parse("2027-01-05T03:00:00Z");

    @TempDir
    Path folder;

    private final SharedRows rows = new SharedRows(true, false);
    private Input input;
    private int tables;

    @BeforeEach
    void open() throws IOException, SQLException {
        input = new Input(folder);
    }

    @AfterEach
    void close() throws Exception {
        rows.close();
        input.close();
    }

    @Test
    void eventsAreKnownAfterNewRatesAndWithoutSomeOfThem() throws IOException {
        assertThat(compare(lines("i", "to_seconds(i)", 3, 1000), lines("i", "to_seconds(i)", 5, 800)))
                .isEqualTo(SAME_EVENTS);
    }

    @Test
    void otherEventsAreNotThoughTheirIdsOrTheirTimesAreTheSame() throws IOException {
        List<OutputFile> first = lines("i", "to_seconds(i)", 3, 1000);
        assertThat(compare(first, lines("i", "to_seconds(i + 86400)", 3, 1000))).isEqualTo(OTHER);
        assertThat(compare(first, lines("i + 1000", "to_seconds(i)", 3, 1000))).isEqualTo(OTHER);
    }

    @Test
    void timesThatAreCorrectedByAZoneMakeNoOtherNight() throws IOException {
        assertThat(compare(lines("i", "to_seconds(i)", 3, 1000), lines("i", "to_seconds(i + 7200)", 3, 1000)))
                .isEqualTo(ALIKE);
    }

    @Test
    void fixedFeesAreNoEventsThoughEachCustomerHasATime() throws IOException {
        for (String since : List.of("to_days(-i::INT)", "to_days(0)")) {
            assertThat(compare(lines("i", since, 3, 1000), lines("i", since, 3, 1000)))
                    .as(since)
                    .isEqualTo(ALIKE);
        }
    }

    @Test
    void oneDateForAllRowsTellsNightsApartUnlessItMayBeTheClocks() throws IOException {
        List<OutputFile> first = lines("i", "to_days(0)", 3, 1000);
        List<OutputFile> next = lines("i", "to_days(1)", 3, 1000);
        assertThat(compare(first, next)).isEqualTo(OTHER);
        try (SharedRows withClock = new SharedRows(true, true)) {
            assertThat(withClock.compare(first, next, NUMBERED, WRITTEN)).isEqualTo(ALIKE);
        }
    }

    @Test
    void newRatesChangeOnlyAmounts() throws IOException {
        String invoices = "SELECT i + %d AS no, i + %d AS customer, i * %s AS total FROM range(1, 99) t(i)";
        List<OutputFile> first = table(invoices.formatted(0, 0, "1.5"));
        assertThat(compare(first, table(invoices.formatted(99, 0, "1.5")))).isEqualTo(ALIKE);
        assertThat(compare(first, table(invoices.formatted(99, 0, "2.5")))).isEqualTo(OTHER_AMOUNTS);
        assertThat(compare(first, table(invoices.formatted(99, 60, "2.5")))).isEqualTo(OTHER);
        assertThat(compare(first, table("SELECT 1 AS no, 2 AS depot"))).isEqualTo(UNRELATED);
    }

    @Test
    void ofALargeTableOnlyTheMiddleFileIsReadAndOnlyItsTimesShowAnotherNight() throws IOException {
        List<OutputFile> first = large(lines("i", "to_seconds(i * 86)", 3, 1000));
        assertThat(compare(first, large(lines("i + 1000", "to_seconds(i * 86)", 5, 1000))))
                .isEqualTo(ALIKE);
        assertThat(compare(first, large(lines("i", "to_seconds(i * 86 + 86400)", 3, 1000))))
                .isEqualTo(OTHER);
    }

    private Likeness compare(List<OutputFile> earlier, List<OutputFile> later) {
        return rows.compare(earlier, later, NUMBERED, WRITTEN);
    }

    private List<OutputFile> large(List<OutputFile> middle) {
        String absent = folder.resolve("absent").toString();
        return Stream.of(absent, middle.getFirst().location(), absent)
                .map(location -> new OutputFile("lines", location, 1000, 1 << 30))
                .toList();
    }

    private List<OutputFile> lines(String id, String offset, int rate, int count) throws IOException {
        return table("""
                SELECT i + %d AS no, %s AS id, TIMESTAMP '2027-01-04' + %s AS seen, (1 + i %% 9) * %d AS cents
                FROM range(%d) t(i)""".formatted(tables * 10_000, id, offset, rate, count));
    }

    private List<OutputFile> table(String query) throws IOException {
        String name = tables++ + ".parquet";
        input.copy(query, name);
        return List.of(new OutputFile("lines", folder.resolve(name).toString(), 0, 0));
    }
}
