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

    private static Homes among(Homes homes, int... places) {
        int[] shares = new int[8];
        IntStream.of(places).forEach(place -> shares[place] = Homes.USUAL_SHARE);
        return homes.sharedBy(shares);
    }

    private static List<String> moves(Homes from, Homes to) {
        return IntStream.range(0, from.tasks())
                .filter(task -> from.current(task) != to.current(task))
                .mapToObj(task -> from.current(task) + " to " + to.current(task))
                .toList();
    }

    @Test
    void onlyTheTasksOfAnAvoidedWorkerMoveAndEachToAnotherWorker() {
        Homes homes = Homes.inTurn(20, 2, 5);
        assertThat(moves(homes, among(homes, 0, 1, 2, 4)))
                .containsExactlyInAnyOrder("3 to 0", "3 to 1", "3 to 2", "3 to 4");
    }

    @Test
    void aWorkerThatReturnsGetsItsOwnTasksBackAndSoDoesItsReplacement() {
        Homes homes = Homes.inTurn(20, 2, 5);
        Homes without = among(homes, 0, 1, 2, 4);
        assertThat(moves(homes, among(without, 0, 1, 2, 3, 4))).isEmpty();
        assertThat(moves(homes, among(without, 0, 1, 2, 4, 5))).hasSize(4).containsOnly("3 to 5");
    }

    @Test
    void aNewcomerTakesItsShareAndNothingElseMoves() {
        Homes homes = Homes.inTurn(60, 2, 1);
        for (int workers = 2; workers <= 6; workers++) {
            Homes next = among(homes, IntStream.range(0, workers).toArray());
            String newcomer = " to " + (workers - 1);
            assertThat(moves(homes, next)).hasSize(60 / workers).allMatch(move -> move.endsWith(newcomer));
            homes = next;
        }
    }

    @Test
    void aSlowWorkerGivesUpItsTasksInProportionAndGetsNoOddOne() {
        Homes homes = Homes.inTurn(36, 0, 3);
        assertThat(moves(homes, homes.sharedBy(new int[] {25, 100, 100})))
                .hasSize(8)
                .containsOnly("0 to 1", "0 to 2");
        assertThat(Homes.inTurn(3, 0, 3).sharedBy(new int[] {25, 100, 100}).places())
                .doesNotContain(0);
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
