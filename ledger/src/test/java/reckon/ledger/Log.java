package reckon.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A leader's log and its replica. */
final class Log {
    final List<byte[]> entries = new ArrayList<>();
    Replica replica;
    long term = 1;

    Log() {
        this(new Replica());
    }

    Log(Replica replica) {
        this.replica = replica;
    }

    /** As a member that has only these entries. */
    static Log of(List<byte[]> entries) {
        Log log = new Log();
        entries.forEach(log::append);
        return log;
    }

    Optional<Replica.Applied> append(byte[] entry) {
        entries.add(entry);
        return replica.apply(entries.size() - 1, term, ByteBuffer.wrap(entry));
    }

    Proposal decide(Command command) {
        return replica.draft().decide(term, command);
    }

    Reply submit(Command command) {
        return append(decide(command));
    }

    Reply append(Proposal proposal) {
        proposal.entries(entries.size()).forEach(this::append);
        return proposal.replies().getFirst();
    }

    Log upgraded(Witness witness) {
        append(replica.formerLog().orElseThrow().baseline(term, witness));
        return this;
    }

    Log upgraded() {
        return upgraded((_, run, _) -> {
            throw new AssertionError("The log alone should show what became of " + run.key());
        });
    }

    LedgerView view() {
        return replica.view();
    }
}
