package reckon.raft;

import java.nio.file.Path;
import java.util.List;
import reckon.peers.Identity;
import reckon.plan.ReckonException;

/**
 * How to start one member. It listens on the host and port of its own entry in the members.
 *
 * @param directory for this member's log and snapshots alone
 * @param members used until the member has a log, which then says who the members are
 */
public record LedgerConfig(String id, Path directory, List<Member> members, Identity tls) {

    Member self() {
        return members.stream()
                .filter(member -> member.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "Coordinator '" + id + "' is not among the members"));
    }
}
