package reckon.raft;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.raft.ModelRaft.Disk;

/**
 * Members are killed, paused and cut off, and a minority's disks go back, while clients are told of their commands. No
 * leader may answer without one of those, no term may have two leaders, and no member may keep an entry that is dropped.
 */
class RescueSimulationTest {
    private static final long STORM_MILLIS = 240_000;

    @Test
    void nothingConfirmedIsLostAndAMajorityGoesOnWithinAMinute() {
        Map<String, Long> seen = LongStream.range(0, Long.getLong("reckon.seeds", 400))
                .parallel()
                .mapToObj(seed -> new Storm(seed).run())
                .flatMap(List::stream)
                .collect(groupingBy(identity(), TreeMap::new, counting()));
        System.out.println(seen);
        assertThat(seen)
                .containsKeys(
                        "a rescue in the storm", "an applied entry is dropped", "refused for an old disk", "goes on");
    }

    private static final class Storm {
        private final long seed;
        private final ModelCluster cluster;
        private final SplittableRandom random;
        private final boolean harmsDisks;
        private final Map<ModelMember, List<Disk>> backups = new HashMap<>();
        private final List<String> seen = new ArrayList<>();

        Storm(long seed) {
            this.seed = seed;
            cluster = new ModelCluster(seed, seed % 3 == 0 ? 5 : 3);
            random = cluster.random;
            harmsDisks = seed % 4 != 0;
        }

        List<String> run() {
            try {
                submit();
                cluster.require(isConfirmedWithin(10_000), "The cluster does not start");
                rage();
                calm();
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
            return seen.stream().distinct().toList();
        }

        private void submit() {
            cluster.members.forEach(ModelMember::submit);
            cluster.after(random.nextLong(100, 1_500), this::submit);
        }

        private boolean isConfirmedWithin(long millis) {
            long since = cluster.now;
            return cluster.runUntil(() -> cluster.confirmedAtMillis > since + 5_000, millis);
        }

        private void rage() {
            cluster.lateShare = random.nextBoolean() ? 0.01 : 0.15;
            long end = cluster.now + STORM_MILLIS;
            while (cluster.now < end) {
                if (random.nextInt(3) == 0) {
                    strandTheLeader();
                } else {
                    strike(any(), duration());
                }
                // What befalls the heirs as they enter an era is rare by chance alone.
                long eras = cluster.store.names.stream()
                        .filter(name -> name.startsWith("era"))
                        .count();
                int told = cluster.story.size();
                boolean awaitsAClaim = random.nextBoolean();
                var _ = cluster.runUntil(
                        () -> awaitsAClaim
                                ? cluster.store.names.contains("era-" + (eras + 1))
                                : cluster.story.size() > told
                                        && cluster.story.getLast().contains("enters"),
                        duration());
                if (cluster.members.stream().anyMatch(member -> member.detail.contains("their logs lack entries"))) {
                    seen.add("refused for an old disk");
                }
                if (random.nextInt(4) == 0) {
                    mend();
                }
            }
            if (cluster.store.names.contains("era-1")) {
                seen.add("a rescue in the storm");
            }
        }

        /** It commits with just a majority, is cut off, and lives on. The others of that majority may forget. */
        private void strandTheLeader() {
            ModelMember leader = cluster.members.stream()
                    .filter(ModelMember::isAnnounced)
                    .findFirst()
                    .orElseGet(this::any);
            List<ModelMember> others = new ArrayList<>(cluster.members);
            others.remove(leader);
            List<ModelMember> close = new ArrayList<>();
            while (close.size() < cluster.majority() - 1) {
                close.add(others.remove(random.nextInt(others.size())));
            }
            close.forEach(this::backUp);
            long millis = random.nextLong(4_000);
            others.forEach(other -> isolate(other, millis));
            if (random.nextBoolean()) {
                strikeTheStore(millis + random.nextLong(3_000));
            }
            var _ = cluster.runUntil(() -> false, millis);
            long awayMillis = random.nextLong(10_000, 60_000);
            if (random.nextBoolean()) {
                isolate(leader, awayMillis);
            } else {
                leader.pausedUntil = cluster.now + awayMillis;
            }
            close.forEach(member -> restart(member, random.nextLong(2_000), random.nextInt(4) > 0));
        }

        private void strike(ModelMember member, long millis) {
            switch (random.nextInt(8)) {
                case 0, 1 -> restart(member, millis, false);
                case 2 -> restart(member, millis / 8, true);
                case 3 -> backUp(member);
                case 4 -> member.pausedUntil = cluster.now + millis;
                case 5 -> isolate(member, millis);
                case 6 -> cluster.cutUntil[member.number][any().number] = cluster.now + millis;
                default -> strikeTheStore(millis);
            }
        }

        private void strikeTheStore(long millis) {
            cluster.store.isAway = true;
            cluster.after(millis, () -> cluster.store.isAway = false);
        }

        private void backUp(ModelMember member) {
            backups.computeIfAbsent(member, _ -> new ArrayList<>()).add(member.disk.copy());
        }

        private void restart(ModelMember member, long millis, boolean forgets) {
            member.kill();
            long others = cluster.members.stream()
                    .filter(other -> other.hasForgotten && !other.equals(member))
                    .count();
            List<Disk> old = backups.getOrDefault(member, List.of());
            if (forgets && harmsDisks && others + 1 < cluster.majority()) {
                boolean isWiped = old.isEmpty() || random.nextInt(6) == 0;
                member.disk = isWiped
                        ? new Disk()
                        : (random.nextBoolean() ? old.getLast() : old.get(random.nextInt(old.size()))).copy();
                member.hasForgotten = true;
                cluster.note(member
                        + (isWiped ? " is wiped" : " goes back to " + member.disk.term + "/" + member.disk.log.size()));
            } else {
                cluster.note(member + " is killed");
            }
            cluster.after(millis, () -> revive(member));
        }

        private void revive(ModelMember member) {
            if (member.life == 0) {
                member.start();
            }
        }

        private void isolate(ModelMember member, long millis) {
            cluster.note(member + " is cut off for " + millis);
            for (ModelMember other : cluster.members) {
                cluster.cutUntil[member.number][other.number] = cluster.now + millis;
                cluster.cutUntil[other.number][member.number] = cluster.now + millis;
            }
        }

        private void mend() {
            cluster.note("all is mended");
            cluster.store.isAway = false;
            for (ModelMember member : cluster.members) {
                isolate(member, 0);
                cluster.story.removeLast();
                member.pausedUntil = 0;
                revive(member);
            }
        }

        /** Then a minority goes for good, and one more member restarts. */
        private void calm() {
            cluster.lateShare = 0;
            mend();
            var _ = cluster.runUntil(() -> false, 65_000);
            if (cluster.droppedEntries > 0) {
                seen.add("an applied entry is dropped");
            }
            if (!isConfirmedWithin(30_000)) {
                cluster.require(
                        cluster.members.stream().anyMatch(member -> member.hasForgotten || hasSkippedAnEra(member.disk))
                                && cluster.members.stream()
                                        .anyMatch(member ->
                                                !member.raft.isOpen && member.detail.contains(RestartRule.RECOVERY)),
                        "All are back, and none leads "
                                + cluster.members.stream()
                                        .map(member -> member.detail)
                                        .toList());
                seen.add(
                        cluster.members.stream().anyMatch(member -> member.hasForgotten)
                                ? "waits for an operator, with an old disk"
                                : "waits for an operator, after rescues that were cut short");
                return;
            }
            cluster.require(
                    cluster.runUntil(
                            () -> cluster.members.stream().allMatch(member -> member.raft.knowsLeader()), 10_000),
                    "A member stays out");
            List<ModelMember> left = new ArrayList<>(cluster.members);
            while (left.size() > cluster.majority()) {
                left.remove(random.nextInt(left.size())).kill();
            }
            var _ = cluster.runUntil(() -> false, random.nextLong(5_000));
            restart(left.getFirst(), 3_000, false);
            cluster.require(isConfirmedWithin(60_000), "The majority does not go on");
            seen.add("goes on");
        }

        /** Then nothing shows whether it was an heir in the era between. */
        private static boolean hasSkippedAnEra(Disk disk) {
            return !disk.log.isEmpty() && Era.of(disk.term) > Era.of(disk.lastTerm()) + 1;
        }

        private ModelMember any() {
            return cluster.members.get(random.nextInt(cluster.members.size()));
        }

        private long duration() {
            return random.nextBoolean() ? random.nextLong(3_000) : random.nextLong(45_000);
        }
    }
}
