package reckon.raft;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import reckon.plan.ReckonException;

final class MemoryWitness implements WitnessStore {
    final Set<String> names = new ConcurrentSkipListSet<>();
    volatile boolean isAway;

    @Override
    public boolean create(String warehouseId, String name) {
        requireThere();
        return names.add(name);
    }

    @Override
    public List<String> names(String warehouseId) {
        requireThere();
        return List.copyOf(names);
    }

    @Override
    public void delete(String name) {
        requireThere();
        names.remove(name);
    }

    private void requireThere() {
        if (isAway) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "the store is away");
        }
    }
}
