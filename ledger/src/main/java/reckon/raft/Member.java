package reckon.raft;

import org.apache.ratis.protocol.RaftPeer;

/**
 * One coordinator, as its peers reach it.
 *
 * @param port for the ledger's traffic alone
 */
public record Member(String id, String host, int port) {
    static Member of(RaftPeer peer) {
        int colon = peer.getAddress().lastIndexOf(':');
        return new Member(
                peer.getId().toString(),
                peer.getAddress().substring(0, colon).replaceAll("[\\[\\]]", ""),
                Integer.parseInt(peer.getAddress().substring(colon + 1)));
    }

    RaftPeer peer() {
        return RaftPeer.newBuilder().setId(id).setAddress(address()).build();
    }

    String address() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    String describe() {
        return id + " at " + address();
    }
}
