package reckon.exchange;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;

/** Tells the leader which workers have left pushes or pulls unanswered, and pings those that the leader names. */
final class LinkTester {
    private static final long PING_AGAIN_MILLIS = 300;
    private static final long SUSPECT_AGAIN_MILLIS = 3_000;

    /** Beyond the leader's own limit, so that a dead worker is lost before anybody is blamed for it. */
    private static final long MARGIN_MILLIS = 300;

    /** On overloaded machines some answers take several times as long as the others did. */
    private static final int SLOWEST_ANSWER_TIMES = 3;

    private final Session session;
    private final WorkerEffects effects;
    private final Map<String, Long> suspectedMillis = new HashMap<>();
    private final Set<String> unreported = new LinkedHashSet<>();
    private final Set<String> unanswered = new LinkedHashSet<>();
    private long test;
    private long begunMillis;
    private long pingedMillis;
    private long answeredMillis;

    LinkTester(Session session, WorkerEffects effects) {
        this.session = session;
        this.effects = effects;
    }

    void suspect(String address) {
        if (suspectedMillis.putIfAbsent(address, session.now()) == null) {
            unreported.add(address);
        }
    }

    void begin(Order.TestLinks order) {
        test = order.test();
        begunMillis = session.now();
        unanswered.clear();
        unanswered.addAll(order.peers());
        answeredMillis = Long.MAX_VALUE;
        ping();
        session.report(new Report.Pinged(test));
    }

    /** Only now does the silence of the others count, since until now it may have been this worker's own. */
    void echoed(Order.Echo echo) {
        if (echo.test() == test) {
            answeredMillis = session.now();
        }
    }

    private void ping() {
        pingedMillis = session.now();
        unanswered.forEach(peer -> effects.send(peer, new Message.Ping(session.worker.address(), test)));
    }

    void answered(Message.Pong pong) {
        if (pong.test() == test && unanswered.remove(pong.from())) {
            answeredMillis = Math.max(answeredMillis, session.now());
            if (unanswered.isEmpty()) {
                end();
            }
        }
    }

    private void end() {
        session.report(new Report.LinksTested(test, List.copyOf(unanswered)));
        unanswered.clear();
    }

    void tick() {
        if (!unreported.isEmpty()) {
            session.report(new Report.Suspects(List.copyOf(unreported)));
            unreported.clear();
        }
        suspectedMillis.values().removeIf(millis -> session.now() - millis > SUSPECT_AGAIN_MILLIS);
        if (unanswered.isEmpty() || answeredMillis == Long.MAX_VALUE) {
            return;
        }
        long patienceMillis =
                session.silenceMillis() + MARGIN_MILLIS + SLOWEST_ANSWER_TIMES * (answeredMillis - begunMillis);
        if (session.now() - answeredMillis > patienceMillis) {
            end();
        } else if (session.now() - pingedMillis >= PING_AGAIN_MILLIS) {
            ping();
        }
    }
}
