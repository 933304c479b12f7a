package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.exchange.ScriptedWorker.Sent;
import reckon.plan.Edge;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.RunShape.StageShape;
import reckon.protocol.Topology;

/** Three producers broadcast small blocks among three workers, and the first of the roster collects them. */
class CollectorTest {
    private static ScriptedWorker among(String... roster) {
        return new ScriptedWorker(
                new RunShape(
                        "run",
                        1,
                        List.of(roster).stream()
                                .map(name -> new Peer(name, name))
                                .toList(),
                        List.of(
                                new StageShape(3, List.of(), List.of(0), 0, List.of()),
                                new StageShape(3, List.of(0), List.of(), 0, List.of())),
                        List.of(new EdgeShape(0, List.of(1), 1, Spread.BROADCAST, Edge.Mode.KEEP, false, true)),
                        Topology.FLAT),
                1);
    }

    @Test
    void theBlocksGoOnTogetherWhenTheLastHasCome() {
        ScriptedWorker worker = among("self", "b", "c");
        worker.arrive(0, 10);
        worker.arrive(1, 10);
        assertThat(worker.sent).isEmpty();
        worker.arrive(2, 10);
        assertThat(worker.sent)
                .containsExactlyInAnyOrder(new Sent("b", List.of(0, 1, 2)), new Sent("c", List.of(0, 1, 2)));
    }

    @Test
    void aBlockThatNeverComesDoesNotHoldBackTheOthers() {
        ScriptedWorker worker = among("self", "b", "c");
        worker.arrive(0, 10);
        worker.pass(1_000);
        assertThat(worker.sent).containsExactlyInAnyOrder(new Sent("b", List.of(0)), new Sent("c", List.of(0)));
    }

    @Test
    void aProducerSendsAgainWhenTheCollectorIsLost() {
        ScriptedWorker worker = among("a", "b", "self");
        worker.order(new Order.Assign("run", 1, 0, 2, 0, true, List.of(), null));
        worker.core.finished(worker.jobs.getFirst(), new TaskReport(0, List.of(), List.of(), List.of()), 1, 0);
        assertThat(worker.sent).containsExactly(new Sent("a", List.of(2)));
        worker.avoid("a");
        worker.pass(1_000);
        assertThat(worker.sent).contains(new Sent("b", List.of(2)));
    }
}
