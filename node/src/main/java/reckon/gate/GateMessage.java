package reckon.gate;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Speed;
import reckon.protocol.Message;
import reckon.protocol.WorkerInfo;

/** Any may be lost. A worker without a session goes on probing, and each probe brings its own again. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface GateMessage {
    /**
     * An invitation that holds only for a worker which sees this entry of this warehouse.
     *
     * @param mark null while the ledger has no warehouse
     * @param hasWork whether a run is going on
     * @param build by which the leader names stored work
     */
    record Welcome(String warehouse, @Nullable WarehouseMark mark, Message.Invite invite, boolean hasWork, String build)
            implements GateMessage {}

    record KeptOut(WorkerInfo worker, String cause) implements GateMessage {}

    /** What a worker has measured, after each run. */
    record Speeds(Map<Speed, Double> medians) implements GateMessage {}

    /** From a leader whose warehouse fails, to the other coordinators. It asks again and again. */
    record TryWarehouse(String leader) implements GateMessage {}

    /** The answer of a coordinator that can read and write it. The others say nothing. */
    record WarehouseWorks(String coordinator) implements GateMessage {}
}
