package reckon.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import reckon.plan.Lists;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.schedule.policy.CutGraph;

/**
 * Has suspected links tested from both ends, and knows which workers all runs should do without. A blamed worker returns
 * only when a later test finds its links mended.
 */
final class Links {
    /** Each may cost a handshake, and a cluster that is only overloaded suspects everybody. */
    private static final int MOST_SUSPECTS_A_TEST = 16;

    /** Unsuspected workers in each test, which show whether it is this end that has lost its links. */
    private static final int WITNESSES = 16;

    private static final long PAUSE_MILLIS = 2_000;
    private static final int MOST_DOUBLINGS = 5;

    /** @param session in which it was ordered; the answer to an earlier one is lost */
    private record Test(long number, long session, List<Member> peers) {}

    private final Membership members;
    private final Effects effects;
    private final CutGraph<Member> graph = new CutGraph<>();
    private final Map<Member, Test> tests = new HashMap<>();
    private Set<Member> blamed = Set.of();
    private boolean hasNews;

    Links(Membership members, Effects effects) {
        this.members = members;
        this.effects = effects;
    }

    void suspected(Member member, Report.Suspects suspects) {
        for (String address : suspects.addresses()) {
            Member other = members.alive(address);
            if (other != null && !other.equals(member)) {
                graph.suspect(member, other);
            }
        }
    }

    void tested(Member member, Report.LinksTested result, long now) {
        Test test = tests.get(member);
        if (test != null && test.number() == result.test()) {
            tests.remove(member);
            graph.tested(
                    member,
                    Lists.filter(test.peers(), peer -> peer.alive),
                    peer -> result.silent().contains(peer.address));
            hasNews = true;
            if (result.silent().isEmpty() || blamed.contains(member)) {
                pause(member, now);
            }
        }
    }

    /** A worker whose links come and go stays out twice as long each time. */
    private void pause(Member member, long now) {
        member.nextTestMillis = now
                + (PAUSE_MILLIS << (blamed.contains(member) ? Math.min(member.timesBlamed - 1, MOST_DOUBLINGS) : 0));
    }

    void lost(Member member) {
        graph.forget(member);
        tests.remove(member);
        hasNews = true;
    }

    void tick(long now) {
        if (hasNews) {
            hasNews = false;
            judge(now);
        }
        for (Member member : graph.suspicious()) {
            if (!blamed.containsAll(graph.suspectsOf(member))) {
                testIfDue(member, now);
            }
        }
        blamed.forEach(member -> testIfDue(member, now));
    }

    private void judge(long now) {
        Set<Member> before = blamed;
        blamed = graph.blame(Set.of(), worse());
        for (Member member : blamed) {
            if (!before.contains(member)) {
                member.timesBlamed++;
                pause(member, now);
                effects.note("Worker " + member.info.id() + " is excluded, since " + whyBlamed(member));
            }
        }
        before.stream()
                .filter(member -> member.alive && !blamed.contains(member))
                .forEach(member -> effects.note("Worker " + member.info.id() + " is taken back"));
    }

    private Comparator<Member> worse() {
        return Comparator.<Member, Boolean>comparing(blamed::contains).thenComparingInt(member -> member.timesBlamed);
    }

    private void testIfDue(Member member, long now) {
        Test earlier = tests.get(member);
        if (now < member.nextTestMillis
                || !member.inSession
                || (earlier != null && earlier.session() == member.session)) {
            return;
        }
        Set<Member> peers = new LinkedHashSet<>(graph.silentTo(member));
        graph.suspectsOf(member).stream()
                .filter(peer -> !blamed.contains(peer))
                .limit(MOST_SUSPECTS_A_TEST)
                .forEach(peers::add);
        peers.addAll(witnessesOf(member));
        var test = new Test(members.nextAttemptId(), member.session, List.copyOf(peers));
        tests.put(member, test);
        members.send(member, new Order.TestLinks(test.number(), Lists.map(test.peers(), peer -> peer.address)));
    }

    /** The same each time, so that their connections serve again. */
    private List<Member> witnessesOf(Member member) {
        List<Member> all = List.copyOf(members.alive());
        return new SplittableRandom(member.address.hashCode())
                .ints(0, all.size())
                .distinct()
                .limit(Math.min(WITNESSES, all.size()))
                .mapToObj(all::get)
                .filter(other -> !other.equals(member) && !blamed.contains(other))
                .toList();
    }

    /** @param spared those that a run cannot do without, so that the other ends of their cuts sit out */
    Set<Member> blamed(Set<Member> spared) {
        return spared.isEmpty() || blamed.isEmpty() ? blamed : graph.blame(spared, worse());
    }

    boolean isBlamed(Member member) {
        return blamed.contains(member);
    }

    boolean isCut(Member one, Member other) {
        return graph.isCut(one, other);
    }

    String whyBlamed(Member member) {
        List<String> ids = graph.silentTo(member).stream()
                .map(peer -> peer.info.id())
                .sorted()
                .toList();
        return "it cannot reach " + String.join(", ", ids);
    }
}
