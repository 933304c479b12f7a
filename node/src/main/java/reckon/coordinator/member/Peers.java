package reckon.coordinator.member;

import java.util.List;
import reckon.net.Transport;
import reckon.protocol.Message;

/** The coordinators as they and the workers reach each other. Safe for any thread. */
public record Peers(Majority majority, Transport transport) {
    public void tellCoordinators(String worker) {
        transport.send(worker, new Message.Coordinators(transport.address(), coordinators()));
    }

    public void tellOfStranded(String worker) {
        coordinators().forEach(coordinator -> transport.send(coordinator, new Message.Stranded(worker)));
    }

    public List<String> coordinators() {
        return majority.ledger().members().stream()
                .map(member -> Ports.forWorkers(Ports.addressOf(member)).toString())
                .toList();
    }
}
