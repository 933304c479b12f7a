package reckon.coordinator;

import java.nio.file.Path;
import java.util.List;
import reckon.coordinator.planning.ClusterPlanning;
import reckon.net.Seal;
import reckon.net.Transport;
import reckon.protocol.Message;
import reckon.warehouse.Warehouse;

/** The parts of a coordinator that outlast a term. */
public record Services(
        Majority majority,
        Transport transport,
        Seal seal,
        Warehouse warehouse,
        String warehouseAddress,
        Path scratch,
        ClusterPlanning planning,
        Changes changes) {
    void tellCoordinators(String worker) {
        transport.send(worker, new Message.Coordinators(transport.address(), coordinators()));
    }

    void tellOfStranded(String worker) {
        coordinators().forEach(coordinator -> transport.send(coordinator, new Message.Stranded(worker)));
    }

    public List<String> coordinators() {
        return majority.ledger().members().stream()
                .map(member ->
                        Ports.forWorkers(CoordinatorConfig.addressOf(member)).toString())
                .toList();
    }
}
