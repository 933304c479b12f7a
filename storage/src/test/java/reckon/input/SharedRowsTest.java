package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.TaskReport.OutputFile;

class SharedRowsTest {
    private static final List<String> NUMBERED = List.of("no");
    private static final Instant WRITTEN = Instant.parse("2027-01-05T03:00:00Z");

    @TempDir
    Path folder;

    private final SharedRows rows = new SharedRows();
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
        assertThat(sameEvents(lines("i", "to_seconds(i)", 3, 1000), lines("i", "to_seconds(i)", 5, 800)))
                .contains(true);
    }

    @Test
    void otherEventsAreNotThoughTheirIdsOrTheirTimesAreTheSame() throws IOException {
        List<OutputFile> first = lines("i", "to_seconds(i)", 3, 1000);
        assertThat(sameEvents(first, lines("i", "to_seconds(i + 86400)", 3, 1000)))
                .contains(false);
        assertThat(sameEvents(first, lines("i + 1000", "to_seconds(i)", 3, 1000)))
                .contains(false);
    }

    @Test
    void fixedFeesAreNoEventsThoughEachCustomerHasATime() throws IOException {
        for (String since : List.of("to_days(-i::INT)", "to_days(0)")) {
            assertThat(sameEvents(lines("i", since, 3, 1000), lines("i", since, 3, 1000)))
                    .as(since)
                    .isEmpty();
        }
    }

    @Test
    void newRatesChangeOnlyAmounts() throws IOException {
        String invoices = "SELECT i + %d AS no, i + %d AS customer, i * %s AS total FROM range(1, 99) t(i)";
        List<OutputFile> first = table(invoices.formatted(0, 0, "1.5"));
        List<OutputFile> repriced = table(invoices.formatted(99, 0, "2.5"));
        assertThat(rows.areMost(first, repriced, NUMBERED)).isFalse();
        assertThat(rows.areMostButForAmounts(first, repriced, NUMBERED)).isTrue();
        assertThat(rows.areMostButForAmounts(first, table(invoices.formatted(99, 60, "2.5")), NUMBERED))
                .isFalse();
    }

    private Optional<Boolean> sameEvents(List<OutputFile> earlier, List<OutputFile> later) {
        return rows.listTheSameEvents(earlier, later, NUMBERED, WRITTEN);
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
