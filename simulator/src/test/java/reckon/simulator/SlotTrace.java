package reckon.simulator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reckon.protocol.PeerMessage;
import reckon.schedule.AttemptView;

/** Prints what the leader knows of a close's attempts, by stage: those that run, and after a plus those that wait. */
final class SlotTrace {
    private final FullClose close;
    private final Simulation simulation;
    private final Map<String, Long> sentBytes = new TreeMap<>();

    SlotTrace(FullClose close) {
        this.close = close;
        this.simulation = close.night.simulation;
        simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof PeerMessage.Blocks blocks) {
                blocks.pieces().stream().filter(piece -> piece.firstPage() == 0).forEach(this::count);
            }
            return List.of(packet);
        };
    }

    private void count(PeerMessage.Piece piece) {
        String stage =
                FullClose.STAGES.get(close.night.plan.edges().get(piece.edge()).producer());
        boolean isCopy = piece.errand().equals(PeerMessage.Errand.REPLICA);
        sentBytes.merge(isCopy ? "copies of " + stage : stage, piece.blockBytes(), Long::sum);
    }

    void print() {
        System.out.println("        "
                + simulation.machines.stream()
                        .map(machine -> String.valueOf(Math.round(simulation.machines.stream()
                                        .mapToDouble(each -> each.in.bytesPerSecond)
                                        .max()
                                        .orElseThrow()
                                / machine.in.bytesPerSecond)))
                        .collect(Collectors.joining())
                + " is how slow each machine is. Below it are its tasks that compute.");
        printEachSecond();
    }

    private void printEachSecond() {
        simulation.events.after(1, () -> {
            Map<Integer, List<AttemptView>> live = close.liveAttempts().stream()
                    .collect(Collectors.groupingBy(AttemptView::stage, TreeMap::new, Collectors.toList()));
            System.out.printf(
                    "%5.1f s %s %s, MB %s%n",
                    close.clock(),
                    simulation.machines.stream()
                            .map(machine -> machine.workers.isEmpty()
                                    ? "-"
                                    : String.valueOf(machine.workers.getFirst().runningTasks))
                            .collect(Collectors.joining()),
                    live.values().stream().map(SlotTrace::describe).toList(),
                    sentBytes.entrySet().stream()
                            .filter(sent -> sent.getValue() > 20e6)
                            .map(sent -> sent.getKey() + " " + sent.getValue() / 1_000_000)
                            .toList());
            sentBytes.clear();
            printEachSecond();
        });
    }

    private static String describe(List<AttemptView> stage) {
        long running =
                stage.stream().filter(attempt -> attempt.startedMillis() >= 0).count();
        return "%s %d+%d".formatted(FullClose.STAGES.get(stage.getFirst().stage()), running, stage.size() - running);
    }
}
