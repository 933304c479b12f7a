package reckon.gate;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.plan.WarehouseMark;
import reckon.protocol.Message;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;
import reckon.work.Scope;

/**
 * Stands between a worker and its leader. A worker that has seen the warehouse takes a new leader's invitation at once
 * and looks again meanwhile, so a failover waits for no store. Safe for any thread; nothing here blocks.
 */
public final class WorkerGate {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerGate.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Duration SLOW_LOOK = Duration.ofSeconds(5);

    private final Consumer<Message.Invite> accept;
    private final BiConsumer<String, String> decline;
    private final Predicate<GateMessage.Welcome> isReady;
    private GateMessage.@Nullable Welcome latest;
    private boolean ready;
    private boolean cleared;
    private boolean looking;
    private boolean doubtsWrites;
    private long lookedNanos;
    private @Nullable String cause;

    /**
     * @param decline takes the leader's address and the cause
     * @param isReady whether the worker has warmed up enough to accept
     */
    public WorkerGate(
            Consumer<Message.Invite> accept,
            BiConsumer<String, String> decline,
            Predicate<GateMessage.Welcome> isReady) {
        this.isReady = isReady;
        this.accept = accept;
        this.decline = decline;
    }

    public synchronized void onWelcome(GateMessage.Welcome welcome) {
        GateMessage.Welcome before = latest;
        latest = welcome;
        Scope.follow(welcome.build());
        ready |= isReady.test(welcome);
        boolean isNews = before == null || !asksTheSame(before, welcome);
        cleared &= before != null && isSameWarehouse(before, welcome);
        if (welcome.mark() == null) {
            // A new cluster's leader needs a moment, which is no cause for alarm.
            lookedNanos = isNews ? System.nanoTime() : lookedNanos;
            if (hasPassed(SLOW_LOOK)) {
                decline.accept(welcome.invite().leader(), "the ledger has not taken over " + welcome.warehouse());
            }
            return;
        }
        if (isNews || (!cleared && hasPassed(BETWEEN_LOOKS))) {
            lookAgain();
        }
        if (cleared) {
            acceptIfReady(welcome);
        } else if (looking && hasPassed(SLOW_LOOK)) {
            decline.accept(welcome.invite().leader(), "the warehouse " + welcome.warehouse() + " does not answer it");
        } else if (cause != null) {
            decline.accept(welcome.invite().leader(), cause);
        }
    }

    private void acceptIfReady(GateMessage.Welcome welcome) {
        if (ready) {
            accept.accept(welcome.invite());
        }
    }

    /** A mount can go at any time, so this is also called when a run begins. */
    public synchronized void lookAgain() {
        GateMessage.Welcome asked = latest;
        if (asked != null && asked.mark() != null && !looking) {
            looking = true;
            lookedNanos = System.nanoTime();
            boolean wasCleared = cleared;
            boolean writes = !cleared || doubtsWrites;
            doubtsWrites = false;
            Thread.ofPlatform().name("gate").daemon().start(() -> looked(asked, look(asked, wasCleared, writes)));
        }
    }

    /** The store has refused a write, so the next look tries one. */
    public synchronized void doubtWrites() {
        doubtsWrites = true;
        lookAgain();
    }

    /** The address of the last that invited this worker. */
    public synchronized Optional<String> leader() {
        return Optional.ofNullable(latest).map(welcome -> welcome.invite().leader());
    }

    /** While it is, nothing of a session may pass in either direction, and the leader gives the worker up. */
    public synchronized boolean isShut() {
        return latest != null && !(cleared && ready);
    }

    private synchronized void looked(GateMessage.Welcome asked, Optional<String> obstacle) {
        GateMessage.Welcome now = Objects.requireNonNull(latest);
        looking = false;
        boolean isOutdated = !asksTheSame(asked, now);
        // Each publication moves the mark, so a slow look would never be of the latest one.
        if (doubtsWrites || (isOutdated && (obstacle.isPresent() || !isSameEpoch(asked, now)))) {
            lookAgain();
            return;
        }
        boolean wasCleared = cleared;
        cleared = obstacle.isEmpty();
        obstacle.filter(text -> !text.equals(cause)).ifPresent(text -> LOG.warn("This worker stays out: {}", text));
        cause = obstacle.orElse(null);
        if (cleared && !wasCleared) {
            acceptIfReady(now);
        }
        if (isOutdated) {
            lookAgain();
        }
    }

    private static Optional<String> look(GateMessage.Welcome asked, boolean wasCleared, boolean writes) {
        WarehouseMark mark = Objects.requireNonNull(asked.mark());
        try {
            Warehouse warehouse = Warehouse.open(asked.warehouse());
            Logbook logbook = new Logbook(warehouse);
            if (!logbook.hasInItsEpoch(mark)) {
                return Optional.of(
                        "it does not see the cluster's warehouse: on its machine %s %s. Check its mounts or its S3 endpoint."
                                .formatted(asked.warehouse(), logbook.describeAgainst(mark)));
            }
            if (writes) {
                warehouse.checkWritable();
            }
            return Optional.empty();
        } catch (RuntimeException e) {
            // A store that is down for a moment is no other store.
            boolean passing = e instanceof ReckonException known && known.kind().isTransient();
            return wasCleared && passing
                    ? Optional.empty()
                    : Optional.of("it cannot use the warehouse " + asked.warehouse() + ": " + e.getMessage());
        }
    }

    private boolean hasPassed(Duration time) {
        return System.nanoTime() - lookedNanos > time.toNanos();
    }

    private static boolean asksTheSame(GateMessage.Welcome one, GateMessage.Welcome other) {
        return one.warehouse().equals(other.warehouse()) && Objects.equals(one.mark(), other.mark());
    }

    private static boolean isSameEpoch(GateMessage.Welcome one, GateMessage.Welcome other) {
        return isSameWarehouse(one, other)
                && Objects.requireNonNull(one.mark()).epoch()
                        == Objects.requireNonNull(other.mark()).epoch();
    }

    private static boolean isSameWarehouse(GateMessage.Welcome one, GateMessage.Welcome other) {
        return one.warehouse().equals(other.warehouse())
                && one.mark() != null
                && other.mark() != null
                && one.mark().warehouseId().equals(other.mark().warehouseId());
    }
}
