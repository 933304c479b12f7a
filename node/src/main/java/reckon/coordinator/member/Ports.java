package reckon.coordinator.member;

import reckon.net.Address;
import reckon.raft.Member;

/** A coordinator has one address, that of its HTTP API, and uses the two ports after it as well. */
public final class Ports {
    public static final int COUNT = 3;

    private Ports() {}

    public static Address forWorkers(Address coordinator) {
        return coordinator.plus(1);
    }

    public static Address forRaft(Address coordinator) {
        return coordinator.plus(2);
    }

    public static Address addressOf(Member member) {
        return new Address(member.host(), member.port()).plus(-2);
    }
}
