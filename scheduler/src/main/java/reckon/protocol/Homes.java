package reckon.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * Where the tasks of one stage are expected to run, as places in the roster. Producers push by it and the leader places by
 * it, and each works it out alone.
 *
 * @param offset the first home of task 0
 * @param workers among how many of the roster the first homes go round
 * @param places of each task; empty until the roster has changed
 */
public record Homes(int tasks, int offset, int workers, int[] places) {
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
     * Gives each of these places as many tasks as any other, give or take one. A move means sending a partition again, so a
     * task keeps or regains its first home if that has room, and else stays where it is if it can.
     */
    Homes sharedAmong(BitSet present) {
        if (present.isEmpty()) {
            return this;
        }
        var deal = new Deal(tasks, present);
        deal.offer(this::first);
        deal.offer(this::current);
        deal.handOutRest(offset);
        return new Homes(tasks, offset, workers, deal.places);
    }

    private static final class Deal {
        final int[] places;
        private final BitSet present;
        private final int[] loads;
        private final int share;

        /** How many more workers may have one task above the share. */
        private int spare;

        Deal(int tasks, BitSet present) {
            this.present = present;
            places = new int[tasks];
            Arrays.fill(places, NONE);
            loads = new int[present.length()];
            share = tasks / present.cardinality();
            spare = tasks % present.cardinality();
        }

        void offer(IntUnaryOperator placeOf) {
            for (int task = 0; task < places.length; task++) {
                if (places[task] == NONE) {
                    giveIfRoom(task, placeOf.applyAsInt(task));
                }
            }
        }

        void handOutRest(int firstTurn) {
            int[] takers = present.stream().toArray();
            int turn = firstTurn;
            for (int task = 0; task < places.length; task++) {
                while (places[task] == NONE && !giveIfRoom(task, takers[turn % takers.length])) {
                    turn++;
                }
            }
        }

        private boolean giveIfRoom(int task, int place) {
            if (!present.get(place) || loads[place] > share || (loads[place] == share && spare == 0)) {
                return false;
            }
            spare -= loads[place]++ == share ? 1 : 0;
            places[task] = place;
            return true;
        }
    }
}
