package reckon.coordinator;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import reckon.coordinator.member.Ports;
import reckon.input.site.InputRoots;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.peers.Role;
import reckon.plan.ReckonException;
import reckon.protocol.Topology;
import reckon.raft.LedgerConfig;
import reckon.raft.Member;

/**
 * How to start one coordinator.
 *
 * @param members every coordinator's address by its id, this one's included
 */
public record CoordinatorConfig(
        String id, Path folder, SortedMap<String, Address> members, Credentials credentials, InputRoots inputRoots) {
    public CoordinatorConfig {
        if (!members.containsKey(id)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "'" + id + "' is not among the members " + members.keySet());
        }
        if (Set.copyOf(members.values()).size() < members.size()) {
            throw new ReckonException(ReckonException.Kind.USAGE, "two of the members have one address: " + members);
        }
        // A mistake must stop the start, not a later election.
        var _ = Topology.configured();
    }

    public Address address() {
        return Objects.requireNonNull(members.get(id));
    }

    LedgerConfig ledger() {
        return new LedgerConfig(
                id,
                folder.resolve("ledger"),
                members.entrySet().stream()
                        .map(member -> member(member.getKey(), member.getValue()))
                        .toList(),
                credentials.identity(Role.COORDINATOR));
    }

    static Member member(String id, Address coordinator) {
        Address raft = Ports.forRaft(coordinator);
        return new Member(id, raft.host(), raft.port());
    }
}
