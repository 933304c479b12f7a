package reckon.schedule.policy;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import reckon.plan.Lists;
import reckon.protocol.Homes;

/**
 * How many partitions each worker should be home to, by the tasks that it gets through beside the median worker. An equal
 * share would have blocks wait for a slow machine, and quick ones then fetch them back.
 */
public final class Shares {
    /** Fewer times of a worker are mostly chance. */
    private static final int LEAST_TASKS_A_WORKER = 8;

    private static final int LEAST_WAVES = 2;

    /** Later, most blocks of a partition that moves would be sent twice. */
    private static final double LATEST_SHARE_DONE = 0.6;

    private static final double LEAST_SECONDS_LEFT = 2;

    /** Stealing evens out a smaller difference. */
    private static final double NOTABLE = 1.3;

    private static final int LEAST_PERCENT = 10;
    private static final int MOST_PERCENT = 400;

    /**
     * What a worker has done of one stage.
     *
     * @param tasks one that is running counts as half
     * @param millis that they have had their slots
     */
    public record Done(String address, int slots, double tasks, double millis) {
        private double millisASlot() {
            return millis / slots;
        }

        private double pace() {
            return tasks / millisASlot();
        }
    }

    private Shares() {}

    /** @param finishedBefore the stage's finished tasks when it was last judged */
    public static boolean areDue(
            int tasks, int finished, int finishedBefore, double taskSeconds, int workers, int slots) {
        return finished >= Math.max(2 * finishedBefore, Math.max(LEAST_TASKS_A_WORKER * workers, LEAST_WAVES * slots))
                && finished <= LATEST_SHARE_DONE * tasks
                && (tasks - finished) * taskSeconds >= LEAST_SECONDS_LEFT * slots;
    }

    /** In percent of the usual share, by address. A worker keeps its share unless its pace is notably another. */
    public static SortedMap<String, Integer> after(Map<String, Integer> before, List<Done> all) {
        SortedMap<String, Integer> shares = new TreeMap<>(before);
        List<Done> busy = Lists.filter(all, done -> done.millis() > 0);
        if (busy.isEmpty()) {
            return shares;
        }
        // One that has only just begun has shown nothing yet.
        double leastMillis = median(busy, Done::millisASlot) / 2;
        List<Done> known = Lists.filter(busy, done -> done.millisASlot() >= leastMillis);
        double usual = median(known, Done::pace);
        for (Done done : known) {
            int percent = Math.clamp(Math.round(Homes.USUAL_SHARE * done.pace() / usual), LEAST_PERCENT, MOST_PERCENT);
            int present = before.getOrDefault(done.address(), Homes.USUAL_SHARE);
            if (Math.max(percent, present) > NOTABLE * Math.min(percent, present)) {
                shares.put(done.address(), percent);
            }
        }
        return shares;
    }

    private static double median(List<Done> all, ToDoubleFunction<Done> figure) {
        return all.stream().mapToDouble(figure).sorted().toArray()[all.size() / 2];
    }
}
