package reckon.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a member stands among the ledger's eras. Each {@link Rescue} begins one, with a range of Raft's terms of its own.
 * Members of different eras exchange no Raft traffic, so no term is used twice, whatever an old disk has forgotten.
 *
 * @param life drawn anew whenever the member starts behind its gate
 * @param pact the last that its process has entered
 */
record Era(int number, long life, @Nullable Pact pact) {
    static final Era FIRST = new Era(0, 0, null);

    /** The ids of attempts and the numbers of executions have room for so many. */
    static final int LAST = 1_000;

    private static final long TERMS = 100_000;

    /**
     * Who carries their logs into an era.
     *
     * @param lives in which these heirs showed their logs from behind their gates
     */
    record Pact(int era, List<Long> lives) {}

    static int of(long term) {
        return (int) (Math.max(0, term) / TERMS);
    }

    static long firstTermOf(int era) {
        return era * TERMS;
    }
}
