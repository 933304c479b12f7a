package reckon.commit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.plan.ReckonException;
import reckon.raft.Outcome;

/** One term of a leader, and the only way from the machine's parts to the ledger, the warehouse and the time. */
final class Term {
    private record Alarm(long millis, Later<Done> ring) {}

    final long number;
    final String warehouseAddress;
    final Effects effects;
    Now now;

    private final List<Runnable> unsent = new ArrayList<>();
    private final List<Alarm> alarms = new ArrayList<>();
    /** When each open request was made, oldest first. */
    private final Map<Later<?>, Long> askedAtMillis = new LinkedHashMap<>();

    Term(long number, String warehouseAddress, Now now, Effects effects) {
        this.number = number;
        this.warehouseAddress = warehouseAddress;
        this.now = now;
        this.effects = effects;
    }

    <T> T read(Function<LedgerView, T> query) {
        return effects.read(query);
    }

    <T> Later<T> ask(Request<T> request) {
        Later<T> answer = askAside(request);
        askedAtMillis.put(answer, now.millis());
        answer.atEnd(() -> askedAtMillis.remove(answer));
        return answer;
    }

    /** It does not count for {@link #longestWaitMillis}. */
    <T> Later<T> askAside(Request<T> request) {
        Later<T> answer = new Later<>();
        unsent.add(() -> effects.ask(request, answer));
        return answer;
    }

    /** For how long the oldest open request has waited. */
    OptionalLong longestWaitMillis() {
        return askedAtMillis.values().stream()
                .mapToLong(since -> now.millis() - since)
                .findFirst();
    }

    Later<Outcome> submit(Command command) {
        Later<Outcome> answer = new Later<>();
        unsent.add(() -> effects.submit(command, answer));
        return answer;
    }

    /** The reply may be a refusal. */
    Later<Reply> apply(Command command) {
        return submit(command).map(Term::replyOf);
    }

    /**
     * A majority that goes on by itself may drop the latest entries, while their leader still lives. So this comes between
     * reading a decision and acting on it in the warehouse.
     */
    Later<Done> secure() {
        Later<Outcome> answer = new Later<>();
        unsent.add(() -> effects.secure(answer));
        return answer.map(Term::replyOf).ignored();
    }

    private static Reply replyOf(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Applied applied -> applied.reply();
            case Outcome.NotSubmitted refused -> throw new NoMajority(refused.reason());
            case Outcome.Rejected refused -> throw new ReckonException(ReckonException.Kind.DATA, refused.reason());
            case Outcome.Unknown unknown -> throw new NoMajority(unknown.reason());
        };
    }

    /** As {@link #apply}, but a refusal is the user's mistake. */
    Later<Done> require(Command command) {
        return apply(command).run(reply -> {
            if (reply instanceof Reply.Refused refused) {
                throw new ReckonException(ReckonException.Kind.USAGE, refused.message());
            }
        });
    }

    /** Fails unless this coordinator has led in this term until now. */
    Later<Done> confirm() {
        return apply(new Command.NoOp()).run(_ -> {
            if (effects.leadingTerm() != number) {
                throw new NoMajority("term " + number + " has ended");
            }
        });
    }

    long millisIn(Duration wait) {
        return now.millis() + wait.toMillis();
    }

    boolean isPast(long millis) {
        return now.millis() >= millis;
    }

    /** It ends with the first tick after that time. */
    Later<Done> after(Duration pause) {
        Alarm alarm = new Alarm(millisIn(pause), new Later<>());
        alarms.add(alarm);
        return alarm.ring();
    }

    void ringAlarms() {
        List<Alarm> due =
                alarms.stream().filter(alarm -> isPast(alarm.millis())).toList();
        alarms.removeAll(due);
        due.forEach(alarm -> alarm.ring().complete(Done.DONE));
    }

    /** Ends steps for which nobody waits. The next leader takes over those that a lost majority cuts short. */
    void detach(Later<?> steps) {
        steps.whenDone(_ -> {}, e -> {
            if (!(e instanceof NoMajority)) {
                effects.warn("A step of the commit has failed", e);
            }
        });
    }

    void send() {
        List<Runnable> due = List.copyOf(unsent);
        unsent.clear();
        due.forEach(Runnable::run);
    }
}
