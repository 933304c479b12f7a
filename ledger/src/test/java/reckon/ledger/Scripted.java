package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** A ledger that is restored from its snapshot before every entry, so that no rule rests on one leader's memory. */
final class Scripted {
    final List<Receipt> receipts = new ArrayList<>();
    private LedgerState state = new LedgerState();
    private long index;
    private String digest;

    Scripted(String id) {
        apply(new Command.Identify(id));
    }

    static RunProfile writes(String table, String... reads) {
        return replaces(null, table, reads);
    }

    static RunProfile replaces(String key, String table, String... reads) {
        return new RunProfile(true, List.of(table), List.of(reads), key);
    }

    /** From now on, all runs have this digest of SQL, variables and files, and not one of their own. */
    Scripted asking(String request) {
        digest = request;
        return this;
    }

    LedgerView view() {
        return state.view();
    }

    Reply apply(Command command) {
        byte[] stored = Replica.FORMAT.pack(state.stored());
        state = new LedgerState(new Book(Replica.FORMAT.unpack(stored, Book.Stored.class, "The book")));
        return state.apply(++index, 1, command);
    }

    /** As planned by a leader that sees the runs which are visible now. */
    Command.Admit admission(String key, String digest, boolean drawsNumbers, RunProfile profile) {
        PublishedRuns visible = view().published().only(run -> run.state() == Run.State.PUBLISHED);
        return new Command.Admit(key, digest, drawsNumbers, index, 0, new byte[0], profile, visible.seenBy(profile));
    }

    Run admit(String key, RunProfile profile) {
        return ((Reply.Admitted) apply(admission(key, digest == null ? key : digest, false, profile))).run();
    }

    Run run(String key) {
        return view().run(key).orElseThrow();
    }

    Reply replan(String key) {
        Run run = run(key);
        return apply(new Command.Replan(run.id(), 1, admission(key, run.digest(), run.drawsNumbers(), run.profile())));
    }

    Reply commit(String key) {
        return commit(key, List.of());
    }

    private Reply commit(String key, List<OutputFile> files) {
        int execution = view().execution(run(key).id()).map(Execution::number).orElse(0);
        return apply(new Command.Publish(run(key).id(), 1, execution, new TreeMap<>(), new TreeMap<>(), files, "{}"));
    }

    void publish(String key) {
        publish(key, List.of());
    }

    void publish(String key, List<OutputFile> files) {
        assertThat(commit(key, files)).isInstanceOf(Reply.Changed.class);
        receipts.add(view().unpublished().getLast().receipt());
        apply(new Command.MarkPublished(run(key).id(), null));
    }

    void publish(String key, RunProfile profile) {
        admit(key, profile);
        publish(key);
    }

    /** The keys of the runs that an undecided run reads. */
    List<String> seenBy(String key) {
        return view().execution(run(key).id()).orElseThrow().seen().stream()
                .filter(PublishedRuns::isId)
                .map(id -> view().runById(id).orElseThrow().key())
                .toList();
    }

    List<String> shown(String path) {
        return view().published().shownTo(writes("any", path)).stream()
                .map(Run::key)
                .toList();
    }

    void assertRefused(Command command, String... words) {
        assertThat(apply(command))
                .isInstanceOfSatisfying(
                        Reply.Refused.class, it -> assertThat(it.message()).contains(words));
    }
}
