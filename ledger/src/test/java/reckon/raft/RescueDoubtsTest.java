package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.plan.WarehouseMark;

/** The doubts that {@link RescueSimulationTest} does not bring about, since it has one ledger and fixed members. */
class RescueDoubtsTest {
    private static final List<Member> FOUR = IntStream.range(0, 4)
            .mapToObj(i -> new Member("c" + i, "127.0.0.1", i))
            .toList();
    private static final List<Member> MEMBERS = FOUR.subList(0, 3);
    private static final Report SOUND = other(false, 9, "id", MEMBERS, List.of());
    private static final String REACHED = "reached-2-id-1-10";

    @Test
    void goesOnIfTheHighestLogReachesTheLastWatermarkOfItsEpoch() {
        assertThat(eraBeside(SOUND, REACHED, "reached-1-former-7-99", "reached-2-id-1-5-replacing"))
                .contains(1);
        assertThat(eraBeside(SOUND, REACHED, "era-1", "era-4")).contains(5);
    }

    @Test
    void stopsAtADoubtAboutTheWarehouse() {
        assertThat(eraBeside(SOUND)).isEmpty();
        for (String name : List.of(
                "reached-2-id-1-11",
                "reached-2-id-2-3",
                "reached-2-id-1-10-replacing",
                "reached-2-rival-1-1",
                "reached-3-id-1-1",
                "era-" + Era.LAST)) {
            assertThat(eraBeside(SOUND, REACHED, name)).as(name).isEmpty();
        }
    }

    @Test
    void stopsAtADoubtAboutAMember() {
        for (Report other : List.of(
                other(true, -1, "", MEMBERS, List.of()),
                other(true, 9, "id", MEMBERS, List.of()),
                other(false, 9, "rival", MEMBERS, List.of()),
                other(false, 9, "id", List.of(FOUR.get(0), FOUR.get(1), FOUR.get(3)), List.of()),
                other(false, 9, "id", MEMBERS, FOUR.subList(1, 4)))) {
            assertThat(eraBeside(other, REACHED)).as("%s", other).isEmpty();
        }
    }

    private static Optional<Integer> eraBeside(Report other, String... names) {
        MemoryWitness store = new MemoryWitness();
        store.names.addAll(List.of(names));
        Rescue rescue = new Rescue(store, Runnable::run, Duration.ZERO);
        Report own = new Report(
                MEMBERS.getFirst(),
                false,
                false,
                1,
                10,
                List.of("id"),
                MEMBERS,
                List.of(),
                List.of(),
                new Era(0, 1, null));
        var warehouse = new WarehouseMark("warehouse", 2, 7);
        var _ = rescue.eraToEnter(own, List.of(own, other), warehouse, 0);
        return rescue.eraToEnter(own, List.of(own, other), warehouse, 1);
    }

    private static Report other(boolean lost, long last, String id, List<Member> members, List<Member> former) {
        return new Report(
                FOUR.get(1),
                false,
                lost,
                Math.min(1, last),
                last,
                id.isEmpty() ? List.of() : List.of(id),
                members,
                former,
                List.of(),
                new Era(0, 2, null));
    }
}
