package reckon.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import reckon.raft.ModelCluster.Entry;

/** Raft as the library runs it behind a {@link Gate}, for one life of a member: with a first vote that changes no term. */
final class ModelRaft {
    enum Illness {
        NONE,
        /** The member answers the roll call, and takes no part in Raft. */
        HANGS,
        /** The log's open segment still has room. A new term needs another, and so the member starts again. */
        FULL
    }

    /** @param applied the index of the last entry that its ledger has taken */
    static final class Disk {
        final List<Entry> log = new ArrayList<>();
        long term;
        int votedFor = -1;
        int applied = -1;
        boolean isFounder;
        Illness illness = Illness.NONE;

        Disk copy() {
            Disk copy = new Disk();
            copy.log.addAll(log);
            copy.term = term;
            copy.votedFor = votedFor;
            copy.applied = applied;
            copy.isFounder = isFounder;
            return copy;
        }

        long lastTerm() {
            return log.isEmpty() ? -1 : log.getLast().term();
        }
    }

    private static final long SILENCE_MILLIS = 1_000;

    boolean isOpen;
    boolean leads;
    final int[] acknowledged;

    private final ModelMember self;
    private final ModelCluster cluster;
    private final Disk disk;
    private final long[] heardFromMillis;
    private final SortedMap<Integer, Runnable> onCommit = new TreeMap<>();
    private long heardMillis = -SILENCE_MILLIS;
    private long standAtMillis;

    ModelRaft(ModelMember self, ModelCluster cluster, Disk disk) {
        this.self = self;
        this.cluster = cluster;
        this.disk = disk;
        acknowledged = new int[cluster.addresses.size()];
        heardFromMillis = new long[acknowledged.length];
    }

    boolean knowsLeader() {
        return leads || cluster.now - heardMillis < SILENCE_MILLIS;
    }

    void tick() {
        if (leads) {
            heardFromMillis[self.number] = cluster.now;
            leads = Arrays.stream(heardFromMillis)
                            .filter(millis -> cluster.now - millis < 2 * SILENCE_MILLIS)
                            .count()
                    >= cluster.majority();
            replicate();
        } else if (!knowsLeader() && cluster.now >= standAtMillis && disk.illness != Illness.HANGS) {
            standAtMillis = cluster.now + cluster.random.nextLong(300, 1_000);
            canvass(true, () -> {
                disk.term++;
                disk.votedFor = self.number;
                canvass(false, this::lead);
            });
        }
    }

    /** It is not told if its term ends first. */
    Entry append(Runnable committed) {
        Entry entry = new Entry(disk.term, cluster.nextId());
        long askedAtMillis = cluster.now;
        disk.log.add(entry);
        acknowledged[self.number] = disk.log.size() - 1;
        onCommit.put(disk.log.size() - 1, () -> {
            cluster.answers(disk.log, askedAtMillis);
            committed.run();
        });
        replicate();
        return entry;
    }

    private void call(Consumer<ModelRaft> message) {
        int era = Era.of(disk.term);
        for (ModelMember other : cluster.members) {
            if (!other.equals(self)) {
                cluster.send(self, other, there -> {
                    if (there.raft.isOpen
                            && there.disk.illness != Illness.HANGS
                            && Era.of(there.raft.disk.term) == era) {
                        message.accept(there.raft);
                    }
                });
            }
        }
    }

    private void reply(ModelRaft asker, Runnable answer) {
        long term = disk.term;
        cluster.send(self, asker.self, there -> {
            if (there.raft.equals(asker)) {
                asker.see(term);
                answer.run();
            }
        });
    }

    private void see(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = -1;
            leads = false;
        }
    }

    private void canvass(boolean isTrial, Runnable won) {
        long term = disk.term;
        long lastTerm = disk.lastTerm();
        int length = disk.log.size();
        Set<Integer> votes = new HashSet<>(Set.of(self.number));
        call(voter -> {
            boolean grants = voter.votes(isTrial, self.number, term, lastTerm, length);
            voter.reply(this, () -> {
                if (grants
                        && disk.term == term
                        && !leads
                        && votes.add(voter.self.number)
                        && votes.size() == cluster.majority()) {
                    won.run();
                }
            });
        });
    }

    private boolean votes(boolean isTrial, int candidate, long term, long lastTerm, int length) {
        if (knowsLeader()) {
            return false;
        }
        boolean isFit = lastTerm > disk.lastTerm() || (lastTerm == disk.lastTerm() && length >= disk.log.size());
        if (isTrial) {
            return isFit;
        }
        see(term);
        boolean grants = isFit && term == disk.term && (disk.votedFor < 0 || disk.votedFor == candidate);
        disk.votedFor = grants ? candidate : disk.votedFor;
        return grants;
    }

    private boolean failsToStore(long term) {
        boolean fails = disk.illness == Illness.FULL && term > disk.lastTerm();
        if (fails) {
            self.start();
        }
        return fails;
    }

    private void lead() {
        if (failsToStore(disk.term)) {
            return;
        }
        leads = true;
        onCommit.clear();
        Arrays.fill(acknowledged, -1);
        Arrays.fill(heardFromMillis, cluster.now);
        cluster.note(self + " leads in term " + disk.term);
        cluster.elected(append(self::announce));
    }

    private void replicate() {
        long term = disk.term;
        List<Entry> log = List.copyOf(disk.log);
        int committed = disk.applied;
        call(follower -> {
            boolean takes = follower.takes(term, log, committed);
            follower.reply(this, () -> {
                if (takes && leads && disk.term == term) {
                    acknowledge(follower.self.number, log.size() - 1);
                }
            });
        });
    }

    private boolean takes(long term, List<Entry> log, int committed) {
        see(term);
        if (term < disk.term || failsToStore(term)) {
            return false;
        }
        heardMillis = cluster.now;
        int common = Math.min(log.size(), disk.log.size());
        while (common > 0 && !log.get(common - 1).equals(disk.log.get(common - 1))) {
            common--;
        }
        if (common < log.size()) {
            cluster.require(disk.applied < common, self + " has applied an entry that its leader lacks");
            disk.log.subList(common, disk.log.size()).clear();
            disk.log.addAll(log.subList(common, log.size()));
        }
        disk.applied = Math.max(disk.applied, committed);
        return true;
    }

    private void acknowledge(int follower, int index) {
        heardFromMillis[follower] = cluster.now;
        acknowledged[follower] = Math.max(acknowledged[follower], index);
        int reached = Arrays.stream(acknowledged).sorted().toArray()[acknowledged.length - cluster.majority()];
        if (reached > disk.applied && disk.log.get(reached).term() == disk.term) {
            disk.applied = reached;
            while (!onCommit.isEmpty() && onCommit.firstKey() <= reached) {
                onCommit.pollFirstEntry().getValue().run();
            }
        }
    }
}
