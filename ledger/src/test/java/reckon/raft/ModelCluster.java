package reckon.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** {@link ModelMember}s on a virtual clock, with their network and warehouse. It checks what they do against the promises. */
final class ModelCluster {
    /** @param id new for each proposal */
    record Entry(long term, long id) {}

    private record Event(long millis, long order, Runnable action) {}

    private record Confirmed(int index, Entry entry, long millis) {}

    final SplittableRandom random;
    final List<Member> addresses;
    final List<ModelMember> members = new ArrayList<>();
    final MemoryWitness store = new MemoryWitness();
    final List<String> story = new ArrayList<>();

    /** By sender and receiver. */
    final long[][] cutUntil;

    /** The share of messages and of requests to the store that take seconds. */
    double lateShare;

    long now;
    long confirmedAtMillis = -1;
    int droppedEntries;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
    private final List<Confirmed> confirmed = new ArrayList<>();
    private final Map<Long, Entry> firstEntries = new HashMap<>();
    private long count;

    ModelCluster(long seed, int size) {
        random = new SplittableRandom(seed);
        addresses = IntStream.range(0, size)
                .mapToObj(i -> new Member("c" + i, "127.0.0.1", i))
                .toList();
        cutUntil = new long[size][size];
        IntStream.range(0, size).forEach(i -> members.add(new ModelMember(this, i)));
        members.forEach(ModelMember::start);
    }

    int majority() {
        return members.size() / 2 + 1;
    }

    long nextId() {
        return ++count;
    }

    void after(long millis, Runnable action) {
        events.add(new Event(now + millis, nextId(), action));
    }

    boolean runUntil(BooleanSupplier condition, long millis) {
        long end = now + millis;
        while (!condition.getAsBoolean() && events.element().millis() <= end) {
            Event next = events.remove();
            now = next.millis();
            next.action().run();
        }
        return condition.getAsBoolean();
    }

    void send(ModelMember from, ModelMember to, Consumer<ModelMember> message) {
        if (cutUntil[from.number][to.number] <= now) {
            // A connection does not outlast the server that it leads to.
            long life = to.life;
            after(latency(), () -> to.handle(life, () -> message.accept(to)));
        }
    }

    /** A request lands whatever befalls its sender. */
    Executor storeCalls() {
        return call -> after(10 * latency(), call);
    }

    private long latency() {
        return random.nextDouble() < lateShare ? random.nextLong(1_500) : random.nextLong(1, 10);
    }

    void note(String what) {
        story.add(now + " " + what);
    }

    void elected(Entry first) {
        Entry rival = firstEntries.putIfAbsent(first.term(), first);
        require(rival == null, "Term " + first.term() + " has two leaders");
    }

    void confirm(int index, Entry entry) {
        confirmed.add(new Confirmed(index, entry, now));
        confirmedAtMillis = now;
    }

    /** A leader has heard from a majority, and so answers a read that came at this time. */
    void answers(List<Entry> log, long askedAtMillis) {
        confirmed.reversed().stream()
                .filter(one -> one.millis < askedAtMillis)
                .limit(20)
                .forEach(one -> require(
                        one.index < log.size() && log.get(one.index).equals(one.entry),
                        "A leader answers without the confirmed entry " + one));
    }

    void require(boolean isKept, String breach) {
        if (!isKept) {
            throw new AssertionError(breach + ": " + story);
        }
    }
}
