package reckon.coordinator.custody;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Run;
import reckon.ledger.Witness;
import reckon.plan.ReckonException;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** Looks in the warehouse for a run whose commit was the last thing that an earlier release logged of it. */
public record WarehouseWitness(Warehouse warehouse, String address) implements Witness {
    /**
     * Lets an upgrade go on without the warehouse. It is off, since one that is merely not mounted may show that the run was
     * published. Set it for one start once the warehouse is lost for good: see journal/ledger-logs-decisions.md.
     */
    private static final String IS_LOST = "reckon.warehouseIsLost";

    @Override
    public Trace traceOf(@Nullable WarehouseMark known, Run run, String input) {
        Logbook logbook = new Logbook(warehouse);
        if (known != null && !logbook.has(known)) {
            if (Boolean.getBoolean(IS_LOST)) {
                return Trace.UNKNOWN;
            }
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    ("Only the warehouse shows whether run '%s' was committed, and %s %s. Mount or restore it. If it is"
                                    + " lost for good, start the coordinators once with RECKON_JAVA_OPTIONS=-D%s=true.")
                            .formatted(run.key(), address, logbook.describeAgainst(known), IS_LOST));
        }
        boolean isEntered = warehouse
                .find(run.key())
                .map(found -> found.receipt())
                .or(() -> Optional.ofNullable(logbook.read(known).last()).map(Logbook.Entry::run))
                .filter(receipt -> receipt.runId().equals(run.id()))
                .isPresent();
        if (isEntered) {
            return Trace.RUN;
        }
        return !input.isEmpty() && warehouse.records().exists(input) ? Trace.INPUT : Trace.NONE;
    }
}
