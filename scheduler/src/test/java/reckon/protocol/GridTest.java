package reckon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.protocol.RunShape.Peer;

class GridTest {
    private static List<Peer> roster(int workers, int machines) {
        return IntStream.range(0, workers)
                .mapToObj(place -> new Peer("w" + place, "m" + place % machines))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 3", "7, 2", "150, 1", "500, 500", "2040, 340", "1997, 40", "1000, 3"})
    void everyWorkerReachesEveryOtherThroughFewPeers(int workers, int machines) {
        List<Peer> roster = roster(workers, machines);
        var grid = new Grid(roster);
        Map<String, Set<String>> peers = new HashMap<>();
        for (Peer from : roster) {
            assertThat(roster.get(grid.cellOf(from.address()).place())).isEqualTo(from);
            for (Peer to : roster) {
                String hop = grid.nextHop(from.address(), to.address(), _ -> false);
                peers.computeIfAbsent(from.address(), _ -> new HashSet<>()).add(hop);
                peers.computeIfAbsent(hop, _ -> new HashSet<>()).add(to.address());
            }
        }
        assertThat(peers.values()).allMatch(those -> those.size() <= 2.5 * Math.sqrt(workers));
    }

    @ParameterizedTest
    @CsvSource({"2040, 340", "1997, 40"})
    void noMachineIsSplitBetweenRows(int workers, int machines) {
        List<Peer> roster = roster(workers, machines);
        var grid = new Grid(roster);
        assertThat(roster.stream()
                        .map(peer -> peer.machine() + " in "
                                + grid.cellOf(peer.address()).row())
                        .distinct())
                .hasSize(machines);
    }

    @Test
    void theOrderOfJoiningDoesNotChangeTheNeighbours() {
        assertThat(new Grid(roster(100, 10).reversed()).neighbours("w7"))
                .isEqualTo(new Grid(roster(100, 10)).neighbours("w7"));
    }

    @Test
    void anUnusableRelayIsGoneRoundByTheOtherCornerAndThenDirectly() {
        var grid = new Grid(roster(4, 2));
        assertThat(grid.nextHop("w0", "w1", _ -> false)).isEqualTo("w2");
        assertThat(grid.nextHop("w0", "w1", Set.of("w2")::contains)).isEqualTo("w3");
        assertThat(grid.nextHop("w0", "w1", Set.of("w2", "w3")::contains)).isEqualTo("w1");
        assertThat(grid.nextHop("w0", "latecomer", _ -> false)).isEqualTo("latecomer");
    }

    @ParameterizedTest
    @CsvSource({
        "128, 128, FLAT",
        "128, 2, FLAT",
        "500, 500, MIXED",
        "500, 100, GRID",
        "1000, 1000, MIXED",
        "2000, 2000, GRID"
    })
    void theRosterChoosesTheTopology(int workers, int machines, Topology expected) {
        assertThat(Topology.AUTO.resolve(roster(workers, machines))).isEqualTo(expected);
    }

    @Test
    void anUnknownTopologyIsRefusedByName() {
        assertThat(Topology.parse("grid")).isEqualTo(Topology.GRID);
        assertThatThrownBy(() -> Topology.parse("ring")).hasMessageContaining("reckon.exchange is 'ring'");
    }
}
