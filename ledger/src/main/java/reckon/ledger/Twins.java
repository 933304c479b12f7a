package reckon.ledger;

import java.util.List;
import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;

/** The rule that a night is billed once. */
final class Twins {
    private Twins() {}

    /** @param others the runs that have not failed, oldest first, without those that this one replaces */
    static Optional<Refused> refusal(Command.Admit admit, List<Run> others) {
        if (!admit.drawsNumbers() || admit.again()) {
            return Optional.empty();
        }
        return others.stream()
                .filter(run -> run.digest().equals(admit.digest()))
                .findFirst()
                .map(twin -> new Refused(
                        Reason.ALREADY_BILLED,
                        ("The same SQL, variables and input already draw numbers under key '%s'."
                                        + " Give --again to number them a second time.")
                                .formatted(twin.key())));
    }
}
