package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.StageShape;
import reckon.protocol.Topology;

class HeldReportsTest {
    @Test
    void inAGridAShortTaskReportsItsStartWithItsEnd() {
        ScriptedWorker worker = started(Topology.GRID);
        worker.pass(150);
        worker.core.finished(
                worker.jobs.getFirst(), new TaskReport(0, List.of(), List.of(), List.of()), 150, worker.nowMillis);

        assertThat(worker.reports).singleElement().isInstanceOfSatisfying(Report.Several.class, several -> {
            assertThat(several.reports()).hasSize(2).first().isEqualTo(new Report.Started("run", 7, 0, 0, 150, false));
            assertThat(several.reports().getLast()).isInstanceOf(Report.Finished.class);
        });
    }

    @Test
    void aLongerOneReportsItAfterAnEighthOfAHeartbeat() {
        ScriptedWorker worker = started(Topology.GRID);
        worker.pass(250);

        assertThat(worker.reports).containsExactly(new Report.Started("run", 7, 0, 0, 200, false));
    }

    @Test
    void aSmallClusterReportsItAtOnce() {
        assertThat(started(Topology.FLAT).reports).containsExactly(new Report.Started("run", 7, 0, 0, 0, false));
    }

    private static ScriptedWorker started(Topology topology) {
        var stage = new StageShape(1, List.of(), List.of(), 0, List.of());
        var worker = new ScriptedWorker(
                new RunShape("run", 1, List.of(new Peer("self", "a")), List.of(stage), List.of(), topology), 1);
        worker.order(new Order.Pulse(1_600, 10_000));
        worker.pass(WorkerCore.TICK_MILLIS);
        worker.reports.clear();
        worker.nowMillis++;
        worker.order(new Order.Assign("run", 7, 0, 0, 0, true, List.of(), null));
        return worker;
    }
}
