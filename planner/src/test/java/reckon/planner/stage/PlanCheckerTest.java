package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StableScan;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.Type;

class PlanCheckerTest {
    private static final StagePlan SOUND = Chains.of(2, 4, 1, 1);
    private static final Rel RECEIVED =
            SOUND.stages().getLast().steps().getFirst().body();

    @Test
    void aSoundPlanPasses() {
        assertThatCode(() -> PlanChecker.check(SOUND)).doesNotThrowAnyException();
    }

    @Test
    void aStageWithoutATaskForEachPartitionIsRefused() {
        assertRefused(3, RECEIVED, "one task for each partition");
    }

    @Test
    void anUndefinedColumnIsRefused() {
        assertRefused(4, Rel.Project.keep(RECEIVED, List.of(new Column(9, "missing", Type.BIGINT))), "missing#9");
    }

    @Test
    void anEdgeReadAsAnotherTypeIsRefused() {
        assertRefused(4, new Rel.Receive(0, List.of(new Column(1, "key", Type.INTEGER))), "INTEGER");
    }

    @Test
    void aChoiceWithoutARoundIsRefused() {
        assertRefused(4, new Rel.Filter(RECEIVED, new Expr.Call("coin", List.of(), Type.BOOLEAN, true)), "choice");
    }

    @Test
    void aScanMustKeepToItsSourcesStableScan() {
        Column kept = new Column(5, "kept", Type.BOOLEAN);
        Column other = new Column(6, "other", Type.BOOLEAN);
        Rel scan = new Rel.Scan(0, List.of(kept, other));
        StableScan stable = StableScan.of(scan.columns(), kept.ref());
        Rel sound = new Rel.Filter(scan, Expr.and(List.of(kept.ref(), other.ref())));
        assertThatCode(() -> check(stable, sound)).doesNotThrowAnyException();
        assertThatThrownBy(() -> check(stable, scan)).hasMessageContaining("stable filter first");
        assertThatThrownBy(() -> check(stable, new Rel.Filter(scan, Expr.and(List.of(other.ref(), kept.ref())))))
                .hasMessageContaining("stable filter first");
        assertThatThrownBy(() -> check(StableScan.of(List.of(), kept.ref()), sound))
                .hasMessageContaining("scans a column");
    }

    private static void check(StableScan stable, Rel body) {
        SourceSpec spec = new SourceSpec.Files(Format.PARQUET, List.of("*"), new TreeMap<>());
        Source source = new Source(spec, List.of(), List.of(), Pinning.NONE).withStable(stable);
        Stage.Step step = new Stage.Step("rows", body, List.of(new Stage.Sink.Discard()));
        Stage stage = new Stage(0, "scan", 1, List.of(List.of()), List.of(step), 1);
        PlanChecker.check(new StagePlan(List.of(source), List.of(stage), List.of(), List.of(), List.of()));
    }

    private static void assertRefused(int tasks, Rel body, String message) {
        Stage.Step step = new Stage.Step("rows", body, List.of(new Stage.Sink.Discard()));
        List<Stage> stages =
                List.of(SOUND.stages().getFirst(), new Stage(1, "last", tasks, List.of(), List.of(step), 1));

        assertThatThrownBy(
                        () -> PlanChecker.check(new StagePlan(List.of(), stages, SOUND.edges(), List.of(), List.of())))
                .hasMessageContaining(message);
    }
}
