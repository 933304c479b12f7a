package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Stage;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;

class ClaimRangesTest {
    private static final PlanOptions EIGHT_SLOTS = PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 1L << 30));
    private static final Column ID = new Column(0, "id", Type.BIGINT);
    private static final Column KEY = new Column(1, Claims.keyName(0), Type.BIGINT);

    @ParameterizedTest
    @CsvSource({"1000, 100000000, 1", "50000, 100000, 1", "50000, 100000000, 6", "200000, 100000000, 8"})
    void aLookupHasTasksForTheClaimsThatItsKeysMeet(long keys, long claims, int tasks) {
        List<Source> sources = List.of(
                source("tonight", "a.parquet", ID, keys),
                source(Claims.ROOT + "ids/standing", Claims.SORTED, KEY, claims));
        Rel unclaimed = new Rel.Join(
                Rel.JoinKind.ANTI,
                new Rel.Scan(0, List.of(ID)),
                new Rel.Scan(1, List.of(KEY)),
                List.of(new Rel.JoinKey(ID, KEY, false)),
                Expr.Literal.TRUE,
                null);
        Pipeline pipeline =
                new Pipeline(sources, List.of(new Pipeline.Step("t", Pipeline.Role.OUTPUT, unclaimed, 1)), 2);

        assertThat(Planner.plan(pipeline, Statistics.NONE, EIGHT_SLOTS).plan().stages())
                .filteredOn(stage -> stage.steps().stream()
                        .flatMap(step -> step.body().operators())
                        .anyMatch(Rel.Lookup.class::isInstance))
                .extracting(Stage::tasks)
                .containsExactly(tasks);
    }

    private static Source source(String glob, String file, Column column, long rows) {
        return new Source(
                glob.startsWith(Claims.ROOT)
                        ? SourceSpec.inWarehouse(List.of(glob), new TreeMap<>())
                        : new SourceSpec.Files(Format.PARQUET, List.of(glob), new TreeMap<>()),
                List.of(new Source.Field(column.name(), column.type(), 4 * rows)),
                List.of(new Source.PinnedFile(file, 4 * rows, "", rows, 1, List.of())),
                Pinning.NONE);
    }
}
