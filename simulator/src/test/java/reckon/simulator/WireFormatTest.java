package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Packing;
import reckon.protocol.Report;
import reckon.protocol.Topology;
import reckon.simulator.Network.Packet;

/** The simulator passes messages as objects, so this shows that they would survive the wire. */
class WireFormatTest {
    @Test
    void everyKindOfMessageIsDecodedAsItWasSent() {
        Set<String> unseen = new TreeSet<>();
        Stream.of(Message.class, Order.class, Report.class)
                .flatMap(WireFormatTest::kinds)
                .forEach(unseen::add);
        var plan = new PlanBuilder();
        plan.stage(1, 1);
        var hanging = new Simulation(ClusterModel.of(1, 1, 1), 1);
        hanging.machines.getFirst().slowness = Machine.HANGING;
        hanging.network.tap = checking(unseen);
        hanging.onStart = (_, job) -> job.noteMultiplied();
        hanging.submit(plan.build(), false);
        hanging.finish(100);
        var pair = new PlanBuilder();
        pair.stage(2, 0.1, pair.hash(pair.stage(2, 0.1), 2, 4_000_000));
        var slow = new Simulation(ClusterModel.of(2, 1, 1), 1);
        slow.machines.getFirst().in.bytesPerSecond = 1e6;
        slow.network.tap = checking(unseen);
        slow.submit(pair.build(), false);
        slow.finish(100);
        Scenario late = LateCopiesTest.withAThirdLate(1, true);
        late.simulation.network.tap = checking(unseen);
        late.run();
        var costly = new PlanBuilder();
        costly.stage(1, 3, costly.hash(costly.stage(1, 3), 1, 1_000));
        var storing = new Scenario(ClusterModel.of(1, 1, 1), costly.build(), 1);
        storing.simulation.storesWork = true;
        storing.simulation.network.tap = checking(unseen);
        storing.run();
        Scenario large = LargeEdgesTest.large(Edge.Mode.KEEP);
        large.simulation.network.tap = checking(unseen);
        large.run();
        for (long seed = 0; seed < 400 && !unseen.isEmpty(); seed++) {
            var night = new RandomNight(seed, seed % 2 == 0 ? Topology.FLAT : Topology.GRID);
            night.simulation.network.tap = checking(unseen);
            night.withOutages().run();
        }
        assertThat(unseen).isEmpty();
    }

    private static Network.Tap checking(Set<String> unseen) {
        return (_, _, packet) -> {
            Object body = switch (packet.message()) {
                case Message.FromWorker up -> up.report();
                case Message.FromLeader down -> down.order();
                default -> packet.message();
            };
            if (body != packet.message()) {
                unseen.remove(packet.message().getClass().getName());
            }
            if (!unseen.remove(body.getClass().getName())) {
                return List.of(packet);
            }
            Message decoded = Packing.unpack(Packing.pack(packet.message()));
            assertThat(decoded).usingRecursiveComparison().isEqualTo(packet.message());
            return List.of(new Packet(decoded, packet.payloads()));
        };
    }

    private static Stream<String> kinds(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(WireFormatTest::kinds)
                : Stream.of(type.getName());
    }
}
