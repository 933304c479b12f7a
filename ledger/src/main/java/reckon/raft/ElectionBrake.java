package reckon.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a follower from standing for election, as an append under way does. The library's public pause would leave it a
 * candidate that never asks for votes. For one thread.
 */
final class ElectionBrake {
    private final RaftServer.Division division;
    private @Nullable Object held;

    ElectionBrake(RaftServer.Division division) {
        this.division = division;
    }

    /** To be called again and again, since the library starts a new clock whenever the member becomes a follower. */
    void set(boolean on) {
        try {
            Optional<?> clock = on
                    ? (Optional<?>) Closing.call(Closing.call(division, "getRole"), "getFollowerState")
                    : Optional.empty();
            if (!clock.equals(Optional.ofNullable(held))) {
                note(held, "APPEND_COMPLETE");
                held = clock.orElse(null);
                note(held, "APPEND_START");
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this release of Ratis times its followers otherwise", e);
        }
    }

    private static void note(@Nullable Object clock, String event) throws ReflectiveOperationException {
        if (clock != null) {
            Class<?> events = Class.forName(clock.getClass().getName() + "$UpdateType");
            Field constant = events.getField(event);
            Method update = clock.getClass().getDeclaredMethod("updateLastRpcTime", events);
            constant.setAccessible(true);
            update.setAccessible(true);
            update.invoke(clock, constant.get(null));
        }
    }
}
