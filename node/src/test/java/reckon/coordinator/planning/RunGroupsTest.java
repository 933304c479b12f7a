package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Json;
import reckon.plan.Retention;
import reckon.plan.SourceSpec;
import reckon.plan.Span;
import reckon.plan.TableOutline;
import reckon.plan.published.RunProfile;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/** The warehouse is empty, so a run that is opened shows in an error. */
class RunGroupsTest {
    private static final SourceSpec NIGHTS = SourceSpec.inWarehouse(List.of("night-*/t/*.parquet"), new TreeMap<>());

    @TempDir
    Path folder;

    private int questions;

    @Test
    void aFilterIsAskedAboutGroupsAndStillFindsEachRun() {
        assertThat(view(1000).filesOf(NIGHTS, hasDay(5000))).isEmpty();
        assertThat(questions).isLessThan(100);
        for (int day : List.of(0, 63, 64, 500, 1000)) {
            assertThatThrownBy(() -> view(1001).filesOf(NIGHTS, hasDay(day)))
                    .hasMessageContaining("'night-" + day + "'");
        }
    }

    private Predicate<TableOutline> hasDay(int day) {
        return table -> {
            questions++;
            Span days = table.spans().getFirst();
            return Integer.parseInt(days.least()) <= day && day <= Integer.parseInt(days.greatest());
        };
    }

    private PublishedView view(int nights) {
        var runs = new PublishedRuns(
                IntStream.range(0, nights).mapToObj(RunGroupsTest::night).toList());
        return new PublishedView(runs, Warehouse.open(folder.toString()), null, null);
    }

    private static Run night(int day) {
        ObjectNode profile = Json.TEXT.valueToTree(new RunProfile(true, List.of("t"), List.of(), null));
        profile.set(
                "contents",
                Json.TEXT.valueToTree(
                        List.of(new TableOutline("t", 1, "", List.of(new Span("day", false, "" + day, "" + day))))));
        return new Run(
                "id" + day,
                "night-" + day,
                "",
                false,
                day,
                0,
                Run.State.PUBLISHED,
                0,
                0,
                new Run.Result(new TreeMap<>(), "", ""),
                Json.TEXT.treeToValue(profile, RunProfile.class),
                Retention.KEPT,
                Terms.NORMAL);
    }
}
