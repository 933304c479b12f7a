package reckon.acceptance.faults;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import reckon.testing.Tool;

/** Gives each machine of a trial an address. Machines are numbered from 2 to 254. */
interface Network extends AutoCloseable {
    /** Where the test itself runs. No cut parts it from any other. */
    int OWN_MACHINE = 1;

    /** Namespaces where this user may make them, and otherwise loopback addresses, between which nothing can be cut. */
    static Network open() {
        return Tool.CUTS.isPresent()
                ? new Namespaces()
                : new Loopback("127." + ThreadLocalRandom.current().nextInt(1, 250) + "."
                        + ThreadLocalRandom.current().nextInt(250) + ".");
    }

    String host(int machine);

    /** The command that runs another one on the machine. */
    List<String> enter(int machine);

    /** From now on, packets from one machine to the other vanish. */
    void cut(int from, int to);

    /** From now on, so many in a hundred of the packets to the machine vanish. */
    void lose(int machine, int percent);

    /** Ends all cuts and losses, and returns how many packets they dropped. */
    long heal();

    @Override
    void close();

    record Loopback(String prefix) implements Network {
        @Override
        public String host(int machine) {
            return prefix + machine;
        }

        @Override
        public List<String> enter(int machine) {
            return List.of();
        }

        @Override
        public void cut(int from, int to) {
            throw new UnsupportedOperationException("cuts need network namespaces");
        }

        @Override
        public void lose(int machine, int percent) {
            throw new UnsupportedOperationException("losses need network namespaces");
        }

        @Override
        public long heal() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
