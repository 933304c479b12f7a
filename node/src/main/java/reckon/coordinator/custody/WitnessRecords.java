package reckon.coordinator.custody;

import java.util.List;
import java.util.Optional;
import reckon.plan.ReckonException;
import reckon.raft.WitnessStore;
import reckon.warehouse.Logbook;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/** The ledger's names in a folder beside the logbook. They are empty, so a full disk takes them too. */
public record WitnessRecords(Warehouse warehouse) implements WitnessStore {
    private static final String FOLDER = "witness";

    @Override
    public boolean create(String warehouseId, String name) {
        return recordsOf(warehouseId).create(name, new byte[0]);
    }

    @Override
    public List<String> names(String warehouseId) {
        return recordsOf(warehouseId).names("");
    }

    @Override
    public void delete(String name) {
        warehouse.records().within(FOLDER).delete(name);
    }

    private Records recordsOf(String warehouseId) {
        if (!new Logbook(warehouse).identity().equals(Optional.of(warehouseId))) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT, "the warehouse is empty, not mounted or another cluster's");
        }
        return warehouse.records().within(FOLDER);
    }
}
