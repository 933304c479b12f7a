package reckon.acceptance.faults;

import java.util.List;
import reckon.testing.Tool;

/**
 * What a cluster is like.
 *
 * @param machines the machine of each worker
 * @param exchange the topology that the coordinators ask for
 * @param ownDisks whether the input is scattered over the workers' machines
 * @param idleMillis for how long the workers may warm up before the first night
 */
record Setup(List<Integer> machines, String exchange, boolean ownDisks, Store store, int idleMillis) {
    /** Where the warehouse is. */
    enum Store {
        FOLDER,
        BUCKET,
        /** A bucket that is spread over four machines. */
        FOUR_MACHINES,
        /** A bucket behind {@link FaultyGateways}. It also holds the {@link Input}. */
        GATEWAYS
    }

    /** Its test adds the workers. */
    static final Setup PLAIN = new Setup(List.of(), "auto", false, Store.FOLDER, 0);

    private static final int INTO_THE_WARM_UP_MILLIS = 7_000;
    private static final int MOST_WORKERS_FOR_SMALL_INPUT = 4;

    /** The periods share no factor, so any five seeds in a row meet every choice, and a long campaign every mixture. */
    static Setup of(long seed) {
        int shape = Math.floorMod(seed, 4);
        return new Setup(
                List.of(
                                List.of(1, 1, 1, 2, 2, 2, 3, 3, 3),
                                List.of(1, 1, 2, 3),
                                List.of(1, 2, 3, 4, 5, 6, 7, 8, 9),
                                List.of(1, 1, 1, 2, 2, 3, 4, 5))
                        .get(shape),
                List.of("grid", "flat", "mixed", "grid").get(shape),
                Math.floorMod(seed, 3) != 0,
                !Tool.MINIO.isPresent()
                        ? Store.FOLDER
                        : List.of(Store.BUCKET, Store.BUCKET, Store.GATEWAYS, Store.FOLDER, Store.FOLDER)
                                .get(Math.floorMod(seed, 5)),
                Math.floorMod(seed, 7) < 4 ? 0 : INTO_THE_WARM_UP_MILLIS);
    }

    /** Large enough that every worker is the home of a partition. */
    Input input() {
        return machines.size() > MOST_WORKERS_FOR_SMALL_INPUT ? Input.WIDE : Input.SMALL;
    }
}
