package reckon.coordinator;

import reckon.net.Address;

/** A coordinator has one address, that of its HTTP API, and uses the two ports after it as well. */
public final class Ports {
    public static final int COUNT = 3;

    private Ports() {}

    public static Address forWorkers(Address coordinator) {
        return coordinator.plus(1);
    }

    static Address forRaft(Address coordinator) {
        return coordinator.plus(2);
    }

    static Address ofRaft(Address raft) {
        return raft.plus(-2);
    }
}
