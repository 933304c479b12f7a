package reckon.task;

import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Where a task will compute. It may begin before its turn, to ask a store for its bytes, and has no slot until then.
 *
 * @param slot waits for the task's turn; asked once at most
 * @param duckBytes those of that slot
 * @param scratch a folder that other tasks use too
 */
record Seat(Supplier<Slot> slot, long duckBytes, Path scratch) {
    Seat(Slot slot) {
        this(() -> slot, slot.duckBytes(), slot.scratch());
    }
}
