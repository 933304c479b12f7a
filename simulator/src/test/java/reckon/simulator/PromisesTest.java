package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.plan.TaskReport;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.protocol.Message;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;
import reckon.schedule.RunRequest;
import reckon.simulator.Network.Packet;

/** The checker has to catch what is planted for it. */
class PromisesTest {
    private final Scenario night = new Scenario(ClusterModel.of(3, 1, 1), plan().build(), 1);

    private static PlanBuilder plan() {
        var plan = new PlanBuilder();
        plan.stage(3, 0.1, plan.hash(plan.stage(6, 0.1), 3, 1_000_000));
        return plan.round(false, 0);
    }

    @Test
    void aBlockThatLosesItsRowsUnnoticed() {
        night.simulation.network.tap = (_, _, packet) -> {
            if (!(packet.message() instanceof PeerMessage.Blocks blocks)) {
                return List.of(packet);
            }
            List<PeerMessage.Piece> emptied = blocks.pieces().stream()
                    .map(p -> new PeerMessage.Piece(
                            p.errand(), p.edge(), p.producer(), p.partition(), p.attempt(), p.digest(), 0, 0, 0, 0, 0))
                    .toList();
            return List.of(new Packet(
                    new PeerMessage.Blocks(blocks.run(), blocks.from(), blocks.sequence(), emptied), List.of()));
        };
        assertThatThrownBy(night::run).hasMessageContaining("differs from the reference");
    }

    @Test
    void aBlockThatIsFoldedTwice() {
        var plan = new PlanBuilder();
        int edge = plan.hash(plan.stage(30, 0.1), 3, 90_000_000);
        plan.folds(plan.stage(3, 0.1, edge), List.of(edge));
        var folding = new Scenario(ClusterModel.of(3, 1, 1), plan.build(), 1);
        boolean[] planted = {false};
        folding.simulation.foldFate = (_, step) -> {
            if (!planted[0] && step.state() instanceof SimulatedFolds.State state) {
                planted[0] = state.add(step.pages(edge).getFirst());
            }
            return SimulatedFolds.Fate.ROOM;
        };
        assertThatThrownBy(folding::run).hasMessageContaining("differs from the reference");
    }

    @Test
    void aPublicationBeforeStoring() {
        var writing = new Scenario(ClusterModel.of(3, 1, 1), plan().writes(0).build(), 1);
        writing.simulation.upload = (_, job) -> new Upload(job.task() == 0 ? 10 : 0, false);
        writing.simulation.network.tap = (_, _, packet) -> {
            if (!(packet.message() instanceof Message.FromWorker up
                    && up.report() instanceof Report.Storing storing
                    && storing.blocks().task() == 0)) {
                return List.of(packet);
            }
            TaskReport report = storing.blocks().report();
            long value = report.sent().getFirst().digest();
            var file = new OutputFile("t", Long.toString(storing.attempt()), value, 0);
            // The commit would notice that the file is not there.
            writing.simulation
                    .store
                    .staging
                    .computeIfAbsent(RunRequest.runIdOf(storing.run()), _ -> new HashSet<>())
                    .add(file);
            var early =
                    new Report.Finished(storing.run(), storing.blocks().with(report.withFiles(List.of(file))), null);
            var forged = new Message.FromWorker(up.from(), up.term(), up.session(), up.sequence(), early);
            return List.of(new Packet(forged, List.of()));
        };
        assertThatThrownBy(writing::run).hasMessageContaining("never stored");
    }

    @Test
    void aPublicationBeforeAgreement() {
        List<OutputFile> files = publication().files();
        assertThatThrownBy(() -> Promises.checkOutput(night.run.tasks, files, List.of()))
                .hasMessageContaining("before all of its items were agreed");
    }

    @Test
    void aSecondPublicationOfAKey() {
        Publication first = publication();
        Receipt r = first.receipt();
        var again = new Receipt(
                r.ledgerId(),
                r.logIndex(),
                "other",
                r.key(),
                r.digest(),
                true,
                0,
                r.drawn(),
                r.seriesEnds(),
                "",
                r.profile(),
                r.retention());
        assertThatThrownBy(() -> night.simulation.promises.publish(new Publication(again, first.files())))
                .hasMessageContaining("published twice");
    }

    @Test
    void aRepeatedNumber() {
        Publication first = publication();
        assertThatThrownBy(() -> night.simulation.promises.checkNumbers(first)).hasMessageContaining("do not continue");
    }

    private Publication publication() {
        List<Publication> seen = new ArrayList<>();
        night.simulation.consensus.beforeCommit = command -> {
            if (command instanceof Command.MarkPublished) {
                seen.addAll(night.simulation.consensus.view().unpublished());
            }
        };
        night.run().simulation.events.runUntil(() -> false, 1);
        return seen.getFirst();
    }
}
