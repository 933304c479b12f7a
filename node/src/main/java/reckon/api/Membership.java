package reckon.api;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a server must know of the cluster that it belongs to. */
public interface Membership {
    /** A server without a ledger, which knows only the token of its credentials. */
    Membership ALONE = new Membership() {
        @Override
        public Optional<Caller> holderOf(String sha256) {
            return Optional.empty();
        }

        @Override
        public @Nullable String otherLeader() {
            return null;
        }
    };

    /**
     * The named token with this digest, unless it was revoked before this call. Blocks.
     *
     * @throws NotLeaderException unless this coordinator leads
     */
    Optional<Caller> holderOf(String sha256);

    /** The address of the leader, if one is known and it is another coordinator. */
    @Nullable
    String otherLeader();
}
