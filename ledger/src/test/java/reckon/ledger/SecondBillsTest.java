package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reckon.plan.Json;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.night.Billed;
import reckon.plan.night.Night;
import reckon.plan.night.RowSample;
import reckon.plan.night.Sketch;
import tools.jackson.databind.node.ObjectNode;

/** Histories that take an earlier release or a fault to make. */
class SecondBillsTest {
    private static final String MONDAY = "2027-01-04";
    private static final String TUESDAY = "2027-01-05";
    private static final String NO_CONSTANTS = Night.hashOf(List.of());

    @Test
    void aNightOfAnEarlierReleaseIsKnownUnderAnotherSpellingOfItsDay() {
        Run old = run("old", null, old(MONDAY + "T00:00:00+00:00", 0));
        assertThat(refusal(run("new", null, night(MONDAY, "*.csv", "fields", 0, 0)), old))
                .hasValueSatisfying(error -> assertThat(error).contains("--replaces 'old'"));
        assertThat(refusal(run("new", null, night(TUESDAY, "*.csv", "fields", 100, 100)), old))
                .isEmpty();
    }

    @Test
    void andUnderAnotherPathWithOneMoreColumn() {
        Run old = run("old", null, old(MONDAY, 0));
        assertThat(refusal(run("new", null, night(MONDAY, "resent/*.csv", "more", 500, 0)), old))
                .hasValueSatisfying(error -> assertThat(error).contains("--replaces 'old'"));
    }

    @Test
    void andIsNotReplacedByAnotherDate() {
        Run slip = run("old-b", "old", night(TUESDAY, "*.csv", "fields", 100, 100));
        assertThat(refusal(slip, run("old", null, old(MONDAY, 0))))
                .hasValueSatisfying(error -> assertThat(error).contains("another date"));
    }

    @Test
    void aReplacedRunStillCountsWhileItsReplacementCanBeMadeVoid() {
        Run mistake = run("mistake", null, night(TUESDAY, "*.csv", "fields", 100, 100));
        Run monday = run("monday", "mistake", night(MONDAY, "*.csv", "fields", 0, 0));
        Run tuesday = run("tuesday", null, night(TUESDAY, "*.csv", "fields", 100, 100));
        assertThat(refusal(tuesday, mistake, monday.in(Run.State.COMMITTED, monday.result())))
                .hasValueSatisfying(error -> assertThat(error).contains("not visible yet"));
        assertThat(refusal(tuesday, mistake, monday)).isEmpty();
    }

    @Test
    void aFileOfANightWithoutFiltersIsKnownUnderAnotherDate() {
        Run old = run("old", null, night(MONDAY, "*.csv", "fields", 0, 0));
        Night stale = filtered(night(TUESDAY, "*.csv", "fields", 90, 90), NO_CONSTANTS, NO_CONSTANTS)
                .repeating(List.of(new Night.RepeatedFile("old", 0, "north.csv")));
        assertThat(refusal(run("new", null, stale), old))
                .hasValueSatisfying(error -> assertThat(error).contains("north.csv"));
    }

    @Test
    void aNightWithoutBoundsIsKnownUnderALaterEndButNotUnderAWindow() {
        Night monday = with(night(MONDAY, "*.csv", "fields", 0, 0), Map.of("all", "a", "unsampled", "a"));
        Night tuesday = night(TUESDAY, "*.csv", "fields", 0, 0);
        assertThat(refusal(run("new", null, filtered(tuesday, NO_CONSTANTS, "end")), run("old", null, monday)))
                .hasValueSatisfying(error -> assertThat(error).contains("--replaces 'old'"));
        assertThat(refusal(run("new", null, filtered(tuesday, "start", "end")), run("old", null, monday)))
                .isEmpty();
    }

    private static Night filtered(Night night, String lower, String upper) {
        Night.Bounds bounds = new Night.Bounds(lower, upper, NO_CONSTANTS, NO_CONSTANTS, Night.hashOf(Map.of()));
        return with(night, Map.of("all", upper, "unsampled", upper, "bounds", bounds));
    }

    private static Night with(Night night, Map<String, Object> filters) {
        return Json.TEXT.treeToValue(
                Json.TEXT.<ObjectNode>valueToTree(night).set("filters", Json.TEXT.valueToTree(filters)), Night.class);
    }

    private static Optional<String> refusal(Run run, Run... earlier) {
        return Twins.atCommit(run, Set.of("INV"), List.of(earlier), new PublishedRuns(List.of(earlier)))
                .map(Reply.Refused::message);
    }

    private static Run run(String key, @Nullable String replaces, Night night) {
        return new Run(
                key,
                key,
                key,
                true,
                0,
                0,
                Run.State.PUBLISHED,
                0,
                0,
                new Run.Result(new TreeMap<>(Map.of("INV", new Receipt.Numbers(1, 1, false))), "{}", ""),
                new RunProfile(true, List.of("invoices"), List.of(), replaces, night),
                Retention.KEPT);
    }

    /** As 0.4.0 stored it: without parsed values, names of columns or a count of rows. */
    private static Night old(String day, long first) {
        return night(day, Map.of(), source("*.csv", List.of(), "fields", first, first, null));
    }

    private static Night night(String day, String path, String fields, long firstRow, long firstId) {
        RowSample.Passed passed = new RowSample.Passed(100, true, Sketch.UNKNOWN);
        return night(day, Map.of("day", day), source(path, List.of("id"), fields, firstRow, firstId, passed));
    }

    private static Night night(String day, Map<String, String> values, Billed source) {
        return new Night(
                "UTC",
                "",
                "",
                "",
                false,
                List.of(),
                List.of(),
                new TreeMap<>(Map.of("day", Night.hashOf(day.replace("-0", "-")))),
                new TreeMap<>(values),
                "",
                null,
                "",
                List.of(source),
                List.of(),
                null,
                List.of(),
                "");
    }

    private static Billed source(
            String path,
            List<String> names,
            String fields,
            long firstRow,
            long firstId,
            RowSample.@Nullable Passed passed) {
        RowSample sample = new RowSample(
                hundredFrom(firstRow),
                new TreeMap<>(Map.of("read", hundredFrom(firstId))),
                new TreeMap<>(Map.of("id", hundredFrom(firstId))),
                null,
                passed);
        return new Billed(0, List.of(0), path, names, fields, "", "", null, List.of(), null, sample);
    }

    private static Sketch hundredFrom(long first) {
        return new Sketch(
                Long.MAX_VALUE, LongStream.range(first, first + 100).boxed().toList());
    }
}
