package reckon.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order;
import reckon.protocol.Order.Source;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** Gets one attempt the blocks of one edge: waits for pushes, asks the leader where the rest is, and pulls that. */
final class Need {
    /** A source that answers but sends nothing for so long is as good as unheard. */
    private static final long NO_BLOCKS_MILLIS = 20_000;

    /** Silent relays must not make a reader connect to every other worker at once. The rest wait for a place. */
    static final int MOST_DIRECT_PULLS = 128;

    /** The parts of the worker through which blocks come. */
    record Sources(Inbox inbox, Outputs outputs, Routes routes, Withholding withholding) {}

    private static final class Pull {
        final long begunMillis;
        /** It is asked once, and its silence says nothing about the source. */
        final boolean byRelay;

        Source source;
        long sentMillis;
        long answeredMillis;
        /** The leader has named another reader's inbox, since pushes did not come. That reader may be pulling too. */
        boolean referred;

        boolean awaitsPushes;
        boolean overdue;

        Pull(Source source, boolean byRelay, long now) {
            this.byRelay = byRelay;
            this.source = source;
            this.begunMillis = now;
            this.answeredMillis = now;
        }
    }

    final Slot slot;
    private final long attempt;
    private final Order.Input input;
    private final RunContext run;
    private final Inbox inbox;
    private final Outputs outputs;
    private final Routes routes;
    private final Withholding withholding;
    private final long begunMillis;
    private final Set<String> called = new LinkedHashSet<>();
    private final List<Pull> pulls = new ArrayList<>();
    /** The producers that are being pulled, or that the leader will name a source for. */
    private final BitSet sought = new BitSet();

    private boolean patient = true;
    private long calledMillis;

    Need(long attempt, Order.Input input, Slot slot, RunContext run, Sources sources) {
        this.attempt = attempt;
        this.input = input;
        this.slot = slot;
        this.run = run;
        this.inbox = sources.inbox();
        this.outputs = sources.outputs();
        this.routes = sources.routes();
        this.withholding = sources.withholding();
        this.begunMillis = run.now();
    }

    void begin() {
        call();
        Source source = input.source();
        if (source != null) {
            pull(source.producers().length == 0 ? new Source(source.address(), unsought(), new long[0]) : source);
        }
        askLeader();
    }

    /** Asks for the blocks that are withheld. A reader that expects no pushes asks the leader anyway. */
    void call() {
        for (String holder : run.withholders.getOrDefault(slot.edge, Collections.emptySortedSet())) {
            if (patient
                    && input.patienceMillis() > 0
                    && !slot.isComplete()
                    && !run.avoided.contains(holder)
                    && called.add(holder)) {
                calledMillis = run.now();
                withholding.call(holder, slot.edge, slot.partition);
            }
        }
    }

    void pull(Source source) {
        EdgeShape edge = run.edge(slot.edge);
        // These are the pulls of which there can be one for each pair of workers.
        boolean isOneOfMany = edge.spread() == Spread.PARTITIONED && !edge.choice() && source.attempts().length > 0;
        start(source, isOneOfMany && routes.relaysPulls(source.address()));
    }

    private void start(Source source, boolean byRelay) {
        var pull = new Pull(source, byRelay, run.now());
        pull.referred = !patient && source.attempts().length == 0;
        if (!trim(pull)) {
            return;
        }
        IntStream.of(pull.source.producers()).forEach(sought::set);
        if (source.address().equals(run.self)) {
            reportAbsent(outputs.serve(run.self, slot.edge, slot.partition, pull.source, false));
        } else {
            pulls.add(pull);
            fetch(pull);
        }
    }

    private void fetch(Pull pull) {
        pull.sentMillis = run.now();
        pull.awaitsPushes = false;
        var fetch = new PeerMessage.Fetch(
                run.name, run.self, attempt, slot.edge, slot.partition, pull.source, pull.byRelay);
        if (pull.byRelay) {
            routes.sendByRelay(pull.source.address(), fetch);
        } else {
            run.effects.send(pull.source.address(), fetch);
        }
    }

    /** Leaves out what has arrived, and returns whether anything is left. */
    private boolean trim(Pull pull) {
        pull.source = pull.source.only(this::lacks);
        return pull.source.producers().length > 0;
    }

    private boolean lacks(int producer) {
        return slot.get(producer) == null;
    }

    void answered(PeerMessage.Fetching answer) {
        var absent = new BitSet();
        IntStream.of(answer.absent().producers()).forEach(absent::set);
        boolean namesAttempts = answer.absent().attempts().length > 0;
        for (Pull pull : pulls) {
            if (pull.source.address().equals(answer.from())) {
                pull.answeredMillis = run.now();
                if (absent.isEmpty() || namesAttempts != (pull.source.attempts().length > 0)) {
                    continue;
                }
                // What has not reached the home yet is likely to be on its way there.
                pull.awaitsPushes = pull.referred
                        ? quietMillis(pull.begunMillis) < input.patienceMillis()
                        : patient && !namesAttempts;
                if (!pull.awaitsPushes) {
                    IntPredicate isAbsent = absent::get;
                    reportAbsent(pull.source.only(isAbsent));
                    pull.source = pull.source.only(isAbsent.negate());
                }
            }
        }
    }

    private void reportAbsent(Source absent) {
        Source lacked = absent.only(this::lacks);
        report(lacked.producers(), lacked);
    }

    private void report(int[] producers, @Nullable Source absent) {
        if (producers.length > 0) {
            IntStream.of(producers).forEach(sought::set);
            run.session.report(new Report.Missing(run.name, attempt, slot.edge, producers, absent));
        }
    }

    private void askLeader() {
        patient &= input.patienceMillis() > 0
                && (quietMillis(begunMillis) < input.patienceMillis() + run.transitMillis() || areCallsUnderWay());
        if (!patient && !slot.isComplete()) {
            report(unsought(), null);
        }
    }

    /** The blocks come from their holders' disks, behind those of the readers that called earlier. */
    private boolean areCallsUnderWay() {
        return called.stream()
                        .filter(holder -> !holder.equals(run.self))
                        .anyMatch(holder ->
                                run.now() - Math.max(calledMillis, inbox.pieceMillis(holder)) < run.askAgainMillis())
                && run.now() - calledMillis < NO_BLOCKS_MILLIS;
    }

    private long quietMillis(long sinceMillis) {
        return run.now() - Math.max(sinceMillis, slot.arrivalMillis);
    }

    private int[] unsought() {
        return IntStream.range(slot.firstProducer, slot.firstProducer + slot.producers)
                .filter(producer -> lacks(producer) && !sought.get(producer))
                .toArray();
    }

    void tick() {
        long direct = pulls.stream().filter(pull -> !pull.byRelay).count();
        for (Pull pull : List.copyOf(pulls)) {
            String address = pull.source.address();
            long pieceMillis = Math.max(pull.begunMillis, inbox.pieceMillis(address));
            long silentMillis = run.now() - Math.max(pull.answeredMillis, pieceMillis);
            if (!trim(pull)) {
                pulls.remove(pull);
            } else if (pull.byRelay) {
                pull.overdue |= quietMillis(pull.begunMillis) > run.askAgainMillis() + run.transitMillis();
                if (pull.overdue && direct < MOST_DIRECT_PULLS) {
                    direct++;
                    pulls.remove(pull);
                    start(pull.source, false);
                }
            } else if (silentMillis > run.peerSilenceMillis() || run.now() - pieceMillis > NO_BLOCKS_MILLIS) {
                if (pull.source.attempts().length > 0) {
                    run.reportUnheard(attempt, address);
                }
                abandon(pull);
            } else {
                run.noteSilence(address, silentMillis);
                if (pull.awaitsPushes || run.now() - pull.sentMillis >= run.askAgainMillis()) {
                    fetch(pull);
                }
            }
        }
        askLeader();
    }

    private void abandon(Pull pull) {
        pulls.remove(pull);
        IntStream.of(pull.source.producers()).forEach(sought::clear);
    }

    void avoid(List<String> addresses) {
        patient &= Collections.disjoint(called, addresses);
        List.copyOf(pulls).stream()
                .filter(pull -> addresses.contains(pull.source.address()))
                .forEach(this::abandon);
        askLeader();
    }

    /** The leader may not know what it was asked, or blocks that had arrived are gone. */
    void askAgain() {
        sought.clear();
        pulls.forEach(pull -> IntStream.of(pull.source.producers()).forEach(sought::set));
        askLeader();
    }
}
