package reckon.schedule;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.schedule.policy.Allowance;

/**
 * Gives higher runs the slots. A run reserves each worker on which it has a task, and keeps it for a moment longer, or lower
 * runs would start between any two of its stages. Their attempts there are cancelled and queued again, which frees the
 * memory too. They keep what they have finished, and the workers that the higher run does not use.
 *
 * <p>A small run neither reserves a worker nor gives way. It needs no slot, and holds one only for a moment.
 */
final class Precedence {
    private static final long RESERVED_MILLIS = 1_000;
    private static final long PLANNING_MILLIS = 1_500;

    /** @param finished its tasks when it was last held back */
    private record Held(long sinceMillis, int finished) {}

    private final Membership members;
    private final String leaderHost;
    private final Allowance allowance = new Allowance();
    /** The runs that have finished nothing in peace since they were held back, the first of them first. */
    private final Map<Run, Held> held = new LinkedHashMap<>();

    private boolean isContested;

    private Priority expected = Priority.LOW;
    private long expectedUntilMillis;

    Precedence(Membership members, String leaderAddress) {
        this.members = members;
        leaderHost = hostOf(leaderAddress);
    }

    private static String hostOf(String address) {
        return address.substring(0, address.lastIndexOf(':') + 1);
    }

    void expect(Priority priority, long now) {
        if (!expected.isAbove(priority)) {
            expected = priority;
            expectedUntilMillis = now + PLANNING_MILLIS;
        }
    }

    /** A run has been planned. */
    void arrived(Priority priority) {
        expected = expected.isAbove(priority) ? expected : Priority.LOW;
    }

    void tick(List<RunDriver> going, long now) {
        expected = now < expectedUntilMillis ? expected : Priority.LOW;
        Priority highest = going.stream()
                .map(driver -> driver.run.priority())
                .reduce(expected, (one, other) -> one.isAbove(other) ? one : other);
        List<RunDriver> lower = Lists.filter(going, driver -> highest.isAbove(driver.run.priority()));
        if (isContested || !lower.isEmpty()) {
            isContested = !lower.isEmpty();
            members.all().forEach(member -> reserve(member, going, highest, now));
        }
        held.entrySet()
                .removeIf(entry -> entry.getKey().over
                        || (!highest.isAbove(entry.getKey().priority())
                                && finishedBy(entry.getKey()) > entry.getValue().finished()));
        for (RunDriver driver : lower) {
            Held before = held.get(driver.run);
            held.put(driver.run, new Held(before == null ? now : before.sinceMillis(), finishedBy(driver.run)));
        }
        Run favoured = favouredAt(now, highest);
        int slots = favoured == null
                ? 0
                : members.alive().stream()
                        .mapToInt(member -> member.info.slots())
                        .sum();
        allowance.pass(now, slots, favoured == null ? 0 : computing(favoured));
        for (RunDriver driver : going) {
            driver.run.allowedSlots = driver.run.equals(favoured) && allowance.hasCredit() ? Allowance.of(slots) : 0;
        }
        lower.forEach(driver -> driver.giveWay(driver.run.equals(favoured) ? Allowance.of(slots) : 0));
    }

    private void reserve(Member member, List<RunDriver> going, Priority highest, long now) {
        if (!isContested || now >= member.reservedUntilMillis || member.reservedFor.isAbove(highest)) {
            member.reservedFor = Priority.LOW;
        }
        member.expected = isContested && hostOf(member.address).equals(leaderHost) ? expected : Priority.LOW;
        for (RunDriver driver : going) {
            if (isContested
                    && !driver.run.smallness.holds()
                    && !member.reservedFor.isAbove(driver.run.priority())
                    && driver.placement().uses(member)) {
                member.reservedFor = driver.run.priority();
                member.reservedUntilMillis = now + RESERVED_MILLIS;
            }
        }
    }

    private @Nullable Run favouredAt(long now, Priority highest) {
        return held.entrySet().stream()
                .filter(entry -> highest.isAbove(entry.getKey().priority()))
                .filter(entry -> Allowance.isDue(now - entry.getValue().sinceMillis()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static int computing(Run run) {
        return (int) run.live.stream()
                .filter(attempt -> attempt.takesSlot() && attempt.state == AttemptView.State.RUNNING)
                .count();
    }

    private static int finishedBy(Run run) {
        return run.stages.stream().mapToInt(stage -> stage.finished).sum();
    }
}
