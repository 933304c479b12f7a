package reckon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.StageShape;

class PlacementByRosterTest {
    private static RunShape shape(int workers, int tasks) {
        List<Peer> roster = IntStream.range(0, workers)
                .mapToObj(place -> new Peer("w" + place, "m" + place))
                .toList();
        return new RunShape(
                "run",
                1,
                roster,
                List.of(new StageShape(tasks, List.of(), List.of(), 2, List.of())),
                List.of(),
                Topology.FLAT);
    }

    @Test
    void onlyTheTasksOfAnAvoidedWorkerMoveAndEachToAnotherWorker() {
        var homes = new Homes(shape(5, 20), Set.of("w3"));
        List<String> moved = IntStream.range(0, 20)
                .filter(task -> !homes.current(0, task).equals(homes.first(0, task)))
                .mapToObj(task -> task + " " + homes.first(0, task) + " " + homes.current(0, task))
                .toList();
        assertThat(moved).containsExactly("1 w3 w4", "6 w3 w0", "11 w3 w1", "16 w3 w2");
    }

    @Test
    void aRelayReachesEveryWorkerThatIsNotAvoidedOnce() {
        RunShape shape = shape(700, 1);
        Set<String> avoided = Set.of("w13", "w14", "w21", "w699");
        var tree = new RelayTree(shape.roster(), 13);
        List<String> reached = new ArrayList<>();
        Queue<String> underWay = new ArrayDeque<>(tree.top(avoided));
        while (!underWay.isEmpty()) {
            reached.add(underWay.remove());
            underWay.addAll(tree.below(shape.placeOf(reached.getLast()), avoided));
        }
        assertThat(reached)
                .containsExactlyInAnyOrderElementsOf(shape.roster().stream()
                        .map(Peer::address)
                        .filter(address -> !avoided.contains(address))
                        .toList());
    }
}
