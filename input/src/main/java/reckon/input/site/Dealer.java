package reckon.input.site;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import reckon.input.Parallel;
import reckon.plan.Lists;

/**
 * Hands the shares of one piece of work to workers. Each has two at a time at first, and one more with each answer, as far as
 * it takes them. So a slow worker holds few. No call is given up while it goes on: a late
 * share is also given to an idle worker, and the first answer counts. A worker that has failed is asked again
 * only when no other is left.
 *
 * @param <S> a share
 * @param <A> its answer
 */
final class Dealer<S, A> {
    /** A failure may be the worker's. So many are the share's. */
    private static final int MOST_FAILURES = 8;

    private static final int MOST_AT_ONCE = 3;
    private static final int TIMES_THE_USUAL = 3;
    private static final int FIRST_PLACES = 2;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    private final class Share {
        final S work;
        final List<RemoteSite> asked = new ArrayList<>();

        /** The reply with the fewest faults. */
        CompletableFuture<Optional<A>> best = CompletableFuture.completedFuture(Optional.empty());

        int faults = Integer.MAX_VALUE;
        int failures;
        int running;
        long askedNanos;

        /** The worker that was asked last sends no heartbeats, so it is late whatever its size. */
        boolean isOrphaned;

        Share(S work) {
            this.work = work;
        }

        boolean isOpen() {
            return faults > 0 && failures < MOST_FAILURES;
        }
    }

    private record Call(RemoteSite worker, int share, long askedNanos) {}

    /** For each worker, how many shares it may have at once. */
    private final Map<RemoteSite, Integer> places = new HashMap<>();

    /** A worker is here once for each of its free places. */
    private final Deque<RemoteSite> idle = new ArrayDeque<>();

    private final Set<RemoteSite> gone = new HashSet<>();
    private final Set<RemoteSite> doubted;
    private final BiFunction<RemoteSite, S, CompletableFuture<Optional<A>>> ask;
    private final ToIntBiFunction<S, A> faultsIn;
    private final LongSupplier clockNanos;
    private final List<Share> shares = new ArrayList<>();
    private final Replies<A> replies = new Replies<>();
    private final Map<String, Call> calls = new HashMap<>();
    private long answeredNanos;
    private int answered;

    /**
     * @param workers in the order in which they are asked
     * @param laggards those of them that count as having failed
     */
    Dealer(
            List<RemoteSite> workers,
            Collection<RemoteSite> laggards,
            BiFunction<RemoteSite, S, CompletableFuture<Optional<A>>> ask,
            ToIntBiFunction<S, A> faultsIn,
            LongSupplier clockNanos) {

        this.doubted = new HashSet<>(laggards);
        this.ask = ask;
        this.faultsIn = faultsIn;
        this.clockNanos = clockNanos;
        welcome(workers);
    }

    private void welcome(List<RemoteSite> workers) {
        List<RemoteSite> fresh = Lists.filter(workers, worker -> !places.containsKey(worker));
        for (int place = 0; place < FIRST_PLACES; place++) {
            fresh.forEach(this::addPlace);
        }
    }

    private void addPlace(RemoteSite worker) {
        if (places.getOrDefault(worker, 0) < worker.mostAtOnce()) {
            places.merge(worker, 1, Integer::sum);
            idle.add(worker);
        }
    }

    /**
     * The best answers in the shares' order, empty where all workers were silent. It throws if a share had only errors.
     *
     * @param patience the least time after which a share is late
     * @param workers is asked now and then for any that have joined
     */
    List<Optional<A>> deal(List<S> work, Duration patience, Supplier<List<RemoteSite>> workers) {
        work.forEach(share -> shares.add(new Share(share)));
        long lookedNanos = System.nanoTime();
        while (true) {
            if (System.nanoTime() - lookedNanos >= BETWEEN_LOOKS.toNanos()) {
                welcome(workers.get());
                noteOrphans();
                lookedNanos = System.nanoTime();
            }
            long waitNanos =
                    handOut(Math.max(patience.toNanos(), TIMES_THE_USUAL * answeredNanos / Math.max(1, answered)));
            for (int share = 0; share < shares.size() && !isAnyAwaited(); share++) {
                if (shares.get(share).isOpen()) {
                    start(share, true);
                    waitNanos = 0;
                }
            }
            if (!isAnyAwaited()) {
                return Lists.map(shares, share -> Parallel.await(share.best));
            }
            replies.next(Math.min(waitNanos, BETWEEN_LOOKS.toNanos())).ifPresent(this::take);
        }
    }

    private void noteOrphans() {
        Map<RemoteSite, Boolean> heard = new HashMap<>();
        shares.stream()
                .filter(share -> share.isOpen() && share.running > 0)
                .forEach(share ->
                        share.isOrphaned = !heard.computeIfAbsent(share.asked.getLast(), RemoteSite::sendsHeartbeats));
    }

    private boolean isAnyAwaited() {
        return shares.stream().anyMatch(share -> share.isOpen() && share.running > 0);
    }

    /** After {@link #deal}: those that failed, or have not answered yet. */
    List<RemoteSite> laggards() {
        return calls.values().stream()
                .map(Call::worker)
                .distinct()
                .filter(worker -> doubted.contains(worker)
                        || Collections.frequency(idle, worker) < places.getOrDefault(worker, 0))
                .toList();
    }

    /** Returns the time until the next share is late. */
    private long handOut(long lateNanos) {
        for (int share = 0; share < shares.size() && !idle.isEmpty(); share++) {
            if (shares.get(share).isOpen() && shares.get(share).running == 0) {
                start(share, doubted.containsAll(places.keySet()));
            }
        }
        long waitNanos = Long.MAX_VALUE;
        for (int index = 0; index < shares.size() && !idle.isEmpty(); index++) {
            Share share = shares.get(index);
            if (share.isOpen() && share.running < MOST_AT_ONCE) {
                long leftNanos =
                        share.isOrphaned ? 0 : share.askedNanos + lateNanos * share.running - clockNanos.getAsLong();
                if (leftNanos <= 0) {
                    start(index, true);
                }
                waitNanos = Math.min(waitNanos, leftNanos <= 0 ? lateNanos : leftNanos);
            }
        }
        return waitNanos;
    }

    private void start(int index, boolean mayBeDoubted) {
        Share share = shares.get(index);
        idle.stream()
                .filter(worker -> !share.asked.contains(worker) && !doubted.contains(worker))
                .findFirst()
                .or(() -> idle.stream()
                        .filter(worker -> mayBeDoubted && !share.asked.contains(worker))
                        .findFirst())
                .ifPresent(worker -> {
                    idle.remove(worker);
                    share.asked.add(worker);
                    share.running++;
                    share.isOrphaned = false;
                    share.askedNanos = clockNanos.getAsLong();
                    String id = Integer.toString(calls.size());
                    calls.put(id, new Call(worker, index, share.askedNanos));
                    replies.expect(id, ask.apply(worker, share.work));
                });
    }

    private void take(Replies.Reply<A> reply) {
        Call call = Objects.requireNonNull(calls.get(reply.machine()));
        Share share = shares.get(call.share());
        share.running--;
        boolean threw = reply.call().isCompletedExceptionally();
        if (!threw && reply.answer().isEmpty()) {
            // A worker that is gone says nothing of its share.
            doubted.add(call.worker());
            gone.add(call.worker());
            idle.removeIf(gone::contains);
            return;
        }
        if (!gone.contains(call.worker())) {
            idle.add(call.worker());
        }
        int faults = threw
                ? Integer.MAX_VALUE
                : faultsIn.applyAsInt(share.work, reply.answer().orElseThrow());
        if (faults <= share.faults && share.faults > 0) {
            share.faults = faults;
            share.best = reply.call();
        }
        if (faults > 0) {
            share.failures++;
            doubted.add(call.worker());
        } else {
            answeredNanos += clockNanos.getAsLong() - call.askedNanos();
            answered++;
            if (!doubted.contains(call.worker())) {
                addPlace(call.worker());
            }
        }
    }
}
