package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        for (long seed = 0; seed < 400 && !unseen.isEmpty(); seed++) {
            var night = new RandomNight(seed, seed % 2 == 0 ? Topology.FLAT : Topology.GRID);
            night.simulation.network.tap = (_, _, packet) -> {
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
            night.withOutages().run();
        }
        assertThat(unseen).isEmpty();
    }

    private static Stream<String> kinds(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(WireFormatTest::kinds)
                : Stream.of(type.getName());
    }
}
