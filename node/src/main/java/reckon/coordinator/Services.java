package reckon.coordinator;

import java.nio.file.Path;
import reckon.net.Transport;
import reckon.warehouse.Warehouse;

/** The parts of a coordinator that outlast a term. */
record Services(
        Majority majority,
        Transport transport,
        Warehouse warehouse,
        String warehouseAddress,
        Path scratch,
        ClusterPlanning planning,
        Changes changes) {}
