package reckon.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.raft.Outcome;

/** Notes what is asked of it. The test gives the answers, and moves the time. */
final class ScriptedHost implements Effects {
    final Term term = new Term(1, "warehouse", new Now(0, 0), this);
    final List<Command> commands = new ArrayList<>();
    final List<Later<Outcome>> outcomes = new ArrayList<>();
    final List<Request<?>> requests = new ArrayList<>();
    final List<Later<?>> answers = new ArrayList<>();
    final LedgerState ledger = new LedgerState();
    int handOvers;

    void at(long millis, Runnable step) {
        term.now = new Now(millis, millis);
        step.run();
        term.send();
    }

    @Override
    public <T> T read(Function<LedgerView, T> query) {
        return query.apply(ledger.view());
    }

    @Override
    public long leadingTerm() {
        return 1;
    }

    @Override
    public boolean isFounder() {
        return true;
    }

    @Override
    public void submit(Command command, Later<Outcome> answer) {
        commands.add(command);
        outcomes.add(answer);
    }

    @Override
    public void secure(Later<Outcome> answer) {
        outcomes.add(answer);
    }

    @Override
    public <T> void ask(Request<T> request, Later<T> answer) {
        requests.add(request);
        answers.add(answer);
    }

    @Override
    public void handOverForItsWarehouse() {
        handOvers++;
    }

    @Override
    public void changed(Status status) {}

    @Override
    public void foundCurrent(boolean isCurrent) {}

    @Override
    public void askForSecondOpinion() {}

    @Override
    public void offerLeadership() {}

    @Override
    public void note(String text) {}

    @Override
    public void warn(String text, RuntimeException cause) {}
}
