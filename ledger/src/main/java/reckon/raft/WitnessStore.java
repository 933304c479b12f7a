package reckon.raft;

import java.util.List;

/**
 * The names that a ledger keeps in its warehouse, which stands in for a member that is missing. Every call blocks, and
 * fails unless the warehouse is there and has this id.
 */
public interface WitnessStore {
    /** For a ledger that has no warehouse. */
    WitnessStore NONE = new WitnessStore() {
        @Override
        public boolean create(String warehouseId, String name) {
            throw new IllegalStateException("there is no warehouse");
        }

        @Override
        public List<String> names(String warehouseId) {
            throw new IllegalStateException("there is no warehouse");
        }

        @Override
        public void delete(String name) {}
    };

    /** Returns false if the name is taken. */
    boolean create(String warehouseId, String name);

    List<String> names(String warehouseId);

    void delete(String name);
}
