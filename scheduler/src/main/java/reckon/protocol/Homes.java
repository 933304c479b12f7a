package reckon.protocol;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Where the tasks of one stage are expected to run, as places in the roster. Producers push by it and the leader places by
 * it, and each works it out alone.
 *
 * @param offset the first home of task 0
 * @param workers among how many of the roster the first homes go round
 * @param places of each task; empty until the roster has changed
 */
public record Homes(int tasks, int offset, int workers, int[] places) {
    public static final int USUAL_SHARE = 100;

    private static final int NONE = -1;

    static Homes inTurn(int tasks, int offset, int workers) {
        return new Homes(tasks, offset, workers, new int[0]);
    }

    public int first(int task) {
        return (offset + task) % workers;
    }

    public int current(int task) {
        return places.length == 0 ? first(task) : places[task];
    }

    /**
     * Gives each place tasks in proportion to its share, give or take one. A move means sending a partition again, so a
     * task keeps or regains its first home if that has room, and else stays where it is if it can.
     */
    Homes sharedBy(int[] shares) {
        if (IntStream.of(shares).allMatch(share -> share == 0)) {
            return this;
        }
        var deal = new Deal(tasks, shares);
        deal.offer(this::first);
        deal.offer(this::current);
        deal.handOutRest(offset);
        return new Homes(tasks, offset, workers, deal.places);
    }

    private static final class Deal {
        final int[] places;
        private final int[] shares;
        private final int[] loads;

        /** What each place would have done just before the moment at which all tasks can be done, and what by then. */
        private final int[] least;

        private final int[] most;

        /** How many more workers may have a task above their least. */
        private int spare;

        Deal(int tasks, int[] shares) {
            this.shares = shares;
            places = new int[tasks];
            Arrays.fill(places, NONE);
            loads = new int[shares.length];
            int[] counts = soonestDone(tasks);
            int last = takers().boxed()
                    .max(Comparator.comparingDouble(place -> (double) counts[place] / shares[place]))
                    .orElseThrow();
            most = IntStream.of(shares)
                    .map(share -> counts[last] * share / shares[last])
                    .toArray();
            least = IntStream.of(shares)
                    .map(share -> Math.max(0, Math.ceilDiv(counts[last] * share, shares[last]) - 1))
                    .toArray();
            spare = tasks - IntStream.of(least).sum();
        }

        private IntStream takers() {
            return IntStream.range(0, shares.length).filter(place -> shares[place] > 0);
        }

        /** The tasks of each place, if each is as quick as its share is large. */
        private int[] soonestDone(int tasks) {
            long sum = IntStream.of(shares).sum();
            int[] counts = IntStream.of(shares)
                    .map(share -> (int) ((long) tasks * share / sum))
                    .toArray();
            var next = new PriorityQueue<Integer>(
                    Comparator.comparingDouble(place -> (counts[place] + 1.0) / shares[place]));
            takers().forEach(next::add);
            for (int left = tasks - IntStream.of(counts).sum(); left > 0; left--) {
                int place = next.remove();
                counts[place]++;
                next.add(place);
            }
            return counts;
        }

        void offer(IntUnaryOperator placeOf) {
            for (int task = 0; task < places.length; task++) {
                if (places[task] == NONE) {
                    giveIfRoom(task, placeOf.applyAsInt(task));
                }
            }
        }

        void handOutRest(int firstTurn) {
            int[] takers = takers().toArray();
            int turn = firstTurn;
            for (int task = 0; task < places.length; task++) {
                while (places[task] == NONE && !giveIfRoom(task, takers[turn % takers.length])) {
                    turn++;
                }
            }
        }

        private boolean giveIfRoom(int task, int place) {
            if (loads[place] == most[place] || (loads[place] == least[place] && spare == 0)) {
                return false;
            }
            spare -= loads[place]++ == least[place] ? 1 : 0;
            places[task] = place;
            return true;
        }
    }
}
