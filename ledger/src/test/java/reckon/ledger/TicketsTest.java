package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Scripted.writes;

import java.util.List;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private final Scripted ledger = new Scripted("id");

    private Command submission(String ticket) {
        return new Command.Submit(ticket, ledger.admission("night", "a", false, writes("bills")));
    }

    private Run submit(String ticket) {
        return ((Reply.Admitted) ledger.apply(submission(ticket))).run();
    }

    @Test
    void repeatsOfSubmissionsThatStartedOrJoinedACancelledRunGetThatRun() {
        String id = submit("starter").id();
        assertThat(submit("joiner").id()).isEqualTo(id);
        ledger.apply(new Command.Cancel("night"));
        Run cancelled = ledger.run("night");
        assertThat(List.of(submit("starter"), submit("joiner"))).containsOnly(cancelled);
        assertThat(ledger.view().undecided()).isEmpty();

        assertThat(submit("new").state()).isEqualTo(Run.State.RUNNING);
        assertThat(List.of(submit("starter"), submit("joiner"))).containsOnly(cancelled);
        assertThat(ledger.view().runEver(id)).contains(cancelled);
    }

    @Test
    void submissionThatWasCancelledWhilePlannedOrTurnedAwayStaysSo() {
        ledger.apply(new Command.Cancel("night", List.of("planned"), null));
        ledger.apply(new Command.Refuse(new Refusal("night", 1, "no input"), "refused", true));
        ledger.assertRefused(submission("planned"), "Cancelled");
        ledger.assertRefused(submission("refused"), "no input");
        assertThat(submit("after the cancellation").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void anyLeaderCancelsAnAnnouncedSubmissionOfAKeyThatHasFailedBefore() {
        ledger.apply(new Command.Refuse(new Refusal("night", 1, "no input"), "first", true));
        ledger.apply(new Command.Announce(new Announcement("second", "night", "cluster", 2)));
        ledger.apply(new Command.Cancel("night"));

        assertThat(ledger.run("night").result().error()).isEqualTo("Cancelled");
        ledger.assertRefused(submission("second"), "Cancelled");
        ledger.apply(new Command.Announce(new Announcement("third", "night", "cluster", 3)));
        assertThat(submit("third").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void aSubmittersCancellationEndsAllThatIsItsOwnAndNothingElse() {
        ledger.apply(new Command.Announce(new Announcement("own", "night", "ann", 1)));
        ledger.apply(new Command.Announce(new Announcement("other", "night", "bob", 2)));
        Command cancel = new Command.Cancel("night", List.of(), null, "ann");
        ledger.apply(cancel);
        ledger.assertRefused(submission("own"), "Cancelled");

        Command.Admit night = ledger.admission("night", "a", false, writes("bills"));
        ledger.apply(new Command.Submit("other", night.on(Terms.NORMAL.by("bob"))));
        ledger.assertRefused(cancel, "no run");
        assertThat(ledger.run("night").state()).isEqualTo(Run.State.RUNNING);

        ledger.apply(new Command.Cancel("night", List.of(), null, "bob"));
        assertThat(ledger.run("night").result().error()).isEqualTo("Cancelled");
    }

    @Test
    void aLateCopyOfACancellationEndsNothingMore() {
        Command cancel = new Command.Cancel("night", List.of(), "wish");
        submit("first");
        Reply answer = ledger.apply(cancel);
        ledger.apply(new Command.Announce(new Announcement("second", "night", "cluster", 2)));
        assertThat(ledger.apply(cancel)).isEqualTo(answer);
        submit("second");

        assertThat(ledger.apply(cancel)).isEqualTo(answer);
        assertThat(ledger.run("night").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void thePlanOfARepeatStartsNoNewRun() {
        String id = submit("first").id();
        ledger.apply(new Command.Fail(id, 1, "bad row", ""));

        ledger.assertRefused(
                new Command.Submit("repeat", ledger.admission("night", "a", false, writes("bills")), id, null),
                "a plan of its own");
        assertThat(submit("repeat").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void aSubmissionThatReachesTheLedgerRightBehindItsCancellationStartsNothing() {
        ledger.apply(new Command.Announce(new Announcement("announced", "night", "cluster", 1)));
        Reply answer = ledger.apply(new Command.Cancel("night", List.of("planned"), "wish"));

        ledger.assertRefused(submission("announced"), "Cancelled");
        ledger.assertRefused(submission("planned"), "Cancelled");
        ledger.assertRefused(submission(Command.Submit.NO_TICKET + "poll"), "Cancelled");
        assertThat(answer).isEqualTo(new Reply.Changed(ledger.run("night")));
        assertThat(ledger.run("night").state()).isEqualTo(Run.State.FAILED);
        assertThat(ledger.view().undecided()).isEmpty();
    }

    @Test
    void aCancellationThatFoundNothingNeverClaimsOrEndsALaterRun() {
        Command cancel = new Command.Cancel("night", List.of(), "wish");
        ledger.assertRefused(cancel, "no run");
        assertThat(ledger.view().runs()).isEmpty();
        submit("later");

        ledger.assertRefused(cancel, "no run");
        assertThat(ledger.run("night").state()).isEqualTo(Run.State.RUNNING);
    }
}
