package reckon.commit;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.raft.Outcome;

/** What a {@link Committer} asks of its host. None of these may block, or call the committer before returning. */
public interface Effects {
    /** What this member has applied, which may be stale. */
    <T> T read(Function<LedgerView, T> query);

    /** The term in which this member believes that it leads, or 0. */
    long leadingTerm();

    /** Whether a ledger without history is new, and not lost. */
    boolean isFounder();

    /** To be answered with {@link Committer#answered}. */
    void submit(Command command, Later<Outcome> answer);

    /** Likewise, once nothing that this member has applied so far can be lost without an operator. */
    void secure(Later<Outcome> answer);

    /** To be answered with {@link Committer#answered} or {@link Committer#failed}. */
    <T> void ask(Request<T> request, Later<T> answer);

    /** It comes before any command or request that follows from the change. */
    void changed(Status status);

    /** Whether the warehouse's logbook holds nothing that the ledger has missed. It outlasts the term. */
    void foundCurrent(boolean isCurrent);

    /** Has the other coordinators try the warehouse. One that can use it brings {@link Committer#worksElsewhere}. */
    void askForSecondOpinion();

    /** Another coordinator can use the warehouse. */
    void handOverForItsWarehouse();

    /** This machine does not see the ledger's warehouse. It is called again and again, and all may share the trouble. */
    void offerLeadership();

    void note(String text);

    void warn(String text, @Nullable RuntimeException cause);
}
