package reckon.api;

import org.jspecify.annotations.Nullable;

/** This coordinator cannot answer with a majority behind it. A request that ends so may still take effect. */
public final class NotLeaderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final @Nullable String leader;

    /** @param leader the address of the coordinator that it takes for the leader, if that is another one */
    public NotLeaderException(String message, @Nullable String leader) {
        super(message);
        this.leader = leader;
    }

    public @Nullable String leader() {
        return leader;
    }
}
