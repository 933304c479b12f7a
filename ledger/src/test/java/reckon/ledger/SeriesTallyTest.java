package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.plan.TaskReport.Drawn;

class SeriesTallyTest {
    @Test
    void countsOrdinalsFromManyTasksInAnyOrder() {
        assertThat(SeriesTally.count(
                        List.of(drawn(0, "A", 4, 2), drawn(1, "B", 1), drawn(0, "A", 1, 3), drawn(0, "C"))))
                .isEqualTo(Map.of("A", 4L, "B", 1L));
    }

    @Test
    void namesTheSeriesWithAGapARepeatOrTwoCalls() {
        assertFails("they run from 2 to 3", drawn(0, "A", 2, 3));
        assertFails("they run from 1 to 3", drawn(0, "A", 1), drawn(0, "A", 3));
        assertFails("some repeat", drawn(0, "A", 1, 1), drawn(0, "A", 4, 4));
        assertFails("more than one call", drawn(0, "A", 1), drawn(1, "A", 2));
    }

    private static void assertFails(String message, Drawn... drawn) {
        assertThatThrownBy(() -> SeriesTally.count(List.of(drawn))).hasMessageContainingAll("'A'", message);
    }

    private static Drawn drawn(int numbering, String series, long... ordinals) {
        LongSummaryStatistics all = LongStream.of(ordinals).summaryStatistics();
        long digest = LongStream.of(ordinals).map(Drawn::digestOf).sum();
        return new Drawn(numbering, series, all.getCount(), all.getMin(), all.getMax(), digest);
    }
}
