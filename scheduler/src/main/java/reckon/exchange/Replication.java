package reckon.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException.Kind;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Peer;

/**
 * Reports an attempt as finished once its durable blocks are synced on another machine, and syncs those of others.
 * Where no other machine takes them they are synced here, but a silent one is left to the leader to judge. When one of the two holders is lost, the other makes a new copy.
 */
final class Replication {
    private static final int MOST_SILENT_BACKUPS = 3;
    private static final long SEAL_AGAIN_MILLIS = 400;
    private static final long LONGEST_SYNC_MILLIS = 20_000;

    private static final class Copy {
        final Result result;
        final Output output;
        final List<String> tried = new ArrayList<>();
        final List<String> silent = new ArrayList<>();
        /** The attempt counts already, so it neither fails nor is cancelled with this copy. */
        boolean isRepair;

        boolean hasComplained;
        int undelivered;
        long deliveredMillis;
        long sealMillis;

        Copy(Result result, Output output) {
            this.result = result;
            this.output = output;
        }

        /** No backup will ever get all of it. */
        boolean isDamaged() {
            return undelivered > 0
                    && output.durableBlocks(result.stage()).stream().anyMatch(Block::isDamaged);
        }

        String backup() {
            return tried.getLast();
        }
    }

    /** Durable blocks that are here and on one other worker. */
    private record Pair(Result result, String partner) {}

    private final RunContext run;
    private final Outbox outbox;
    private final Outputs outputs;
    private final Map<Long, Copy> copies = new LinkedHashMap<>();
    private final Map<Long, Pair> pairs = new LinkedHashMap<>();
    /** For each attempt whose blocks are being synced here, who waits for that. */
    private final Map<Long, String> syncing = new HashMap<>();

    Replication(RunContext run, Outbox outbox, Outputs outputs) {
        this.run = run;
        this.outbox = outbox;
        this.outputs = outputs;
    }

    void begin(Result result, Output output) {
        var copy = new Copy(result, output);
        if (output.durableBlocks(result.stage()).isEmpty()) {
            finish(copy, null);
        } else {
            copies.put(result.attempt(), copy);
            tryNextBackup(copy);
        }
    }

    private void tryNextBackup(Copy copy) {
        String backup = nextBackup(copy);
        copy.silent.removeIf(run.avoided::contains);
        boolean isCutOff = copy.silent.size() >= (backup.equals(run.self) ? 1 : MOST_SILENT_BACKUPS);
        if (copy.isRepair && (isCutOff || copy.isDamaged() || backup.equals(run.self))) {
            copies.remove(copy.result.attempt());
            return;
        }
        if (copy.isDamaged() || copy.tried.contains(run.self)) {
            String cause = copy.isDamaged()
                    ? "A durable block was damaged before it was copied"
                    : "Could not sync durable blocks on " + String.join(" or ", copy.tried);
            cancel(copy.result.attempt());
            run.session.report(new Report.Failed(run.name, copy.result.attempt(), Kind.TRANSIENT, cause));
            return;
        }
        if (isCutOff) {
            // Blocks that stayed here might be of use to nobody. The leader moves the task, or leaves one end out.
            run.reportUnheard(copy.result.attempt(), copy.silent.getFirst());
            copy.hasComplained = true;
            copy.tried.removeAll(copy.silent);
            copy.silent.clear();
            backup = nextBackup(copy);
        }
        ask(copy, backup);
    }

    private void ask(Copy copy, String backup) {
        copy.tried.add(backup);
        copy.deliveredMillis = run.now();
        List<Block> blocks = backup.equals(run.self) ? List.of() : copy.output.durableBlocks(copy.result.stage());
        copy.undelivered = blocks.size();
        Haste haste = copy.isRepair ? Haste.SPARE : Haste.AWAITED;
        blocks.forEach(block -> outbox.send(backup, block, Errand.REPLICA, haste, () -> delivered(copy, backup)));
        if (blocks.isEmpty()) {
            askToSeal(copy);
        }
    }

    /** A cut usually parts whole machines, so one that has not been tried comes first, and then one in another zone. */
    private String nextBackup(Copy copy) {
        List<Peer> roster = run.shape().roster();
        int start = Math.floorMod(Result.term(copy.result.task(), copy.result.stage()), roster.size());
        List<Peer> others = IntStream.range(0, roster.size())
                .mapToObj(step -> roster.get((start + step) % roster.size()))
                .filter(peer -> !peer.machine().equals(run.session.worker.machine()))
                .filter(peer -> !peer.address().equals(run.self) && !run.avoided.contains(peer.address()))
                .sorted(Comparator.comparing(peer -> Objects.equals(peer.zone(), run.session.worker.zone())))
                .toList();
        List<String> triedMachines = others.stream()
                .filter(peer -> copy.tried.contains(peer.address()))
                .map(Peer::machine)
                .toList();
        return Stream.concat(others.stream().filter(peer -> !triedMachines.contains(peer.machine())), others.stream())
                .map(Peer::address)
                .filter(address -> !copy.tried.contains(address))
                .findFirst()
                .orElse(run.self);
    }

    private void delivered(Copy copy, String backup) {
        if (copy.equals(copies.get(copy.result.attempt())) && copy.backup().equals(backup)) {
            copy.deliveredMillis = run.now();
            if (--copy.undelivered == 0) {
                askToSeal(copy);
            }
        }
    }

    private void askToSeal(Copy copy) {
        copy.sealMillis = run.now();
        var seal = new PeerMessage.Seal(run.name, run.self, copy.result);
        if (copy.backup().equals(run.self)) {
            seal(seal);
        } else {
            run.effects.send(copy.backup(), seal);
        }
    }

    void seal(PeerMessage.Seal seal) {
        long attempt = seal.result().attempt();
        Output output = outputs.of(attempt);
        if (output.counts || !output.hasAllDurableBlocks(seal.result().stage())) {
            answer(seal.from(), attempt, output.counts);
        } else if (syncing.put(attempt, seal.from()) == null) {
            output.result =
                    seal.from().equals(run.self) ? seal.result() : seal.result().atReplica(run.shape());
            List<Page> pages = output.durableBlocks(seal.result().stage()).stream()
                    .flatMap(block -> block.pages.stream())
                    .toList();
            run.effects.sync(run.name, attempt, pages);
        }
    }

    void synced(long attempt, boolean synced) {
        String asker = syncing.remove(attempt);
        if (asker != null) {
            Output output = outputs.of(attempt);
            if (synced && !asker.equals(run.self)) {
                output.counts = true;
                if (output.result != null) {
                    pairs.put(attempt, new Pair(output.result, asker));
                }
            }
            answer(asker, attempt, synced);
        }
    }

    private void answer(String asker, long attempt, boolean synced) {
        var sealed = new PeerMessage.Sealed(run.name, run.self, attempt, synced);
        if (asker.equals(run.self)) {
            sealed(sealed);
        } else {
            run.effects.send(asker, sealed);
        }
    }

    void sealed(PeerMessage.Sealed sealed) {
        Copy copy = copies.get(sealed.attempt());
        if (copy == null || !copy.backup().equals(sealed.from())) {
            return;
        }
        if (sealed.synced()) {
            copies.remove(sealed.attempt());
            finish(copy, sealed.from().equals(run.self) ? null : sealed.from());
        } else {
            tryNextBackup(copy);
        }
    }

    private void finish(Copy copy, @Nullable String replica) {
        copy.output.counts = true;
        if (replica != null) {
            pairs.put(copy.result.attempt(), new Pair(copy.result, replica));
        }
        run.session.report(new Report.Finished(run.name, copy.result, replica));
    }

    private void repair() {
        List<Pair> broken = pairs.values().stream()
                .filter(pair -> run.avoided.contains(pair.partner()))
                .toList();
        for (Pair pair : broken) {
            long attempt = pair.result().attempt();
            pairs.remove(attempt);
            var copy = new Copy(pair.result(), outputs.of(attempt));
            copy.isRepair = true;
            // Blocks that were released are needed no more.
            if (copy.output.hasAllDurableBlocks(pair.result().stage()) && copies.putIfAbsent(attempt, copy) == null) {
                tryNextBackup(copy);
            }
        }
    }

    void tick() {
        if (!run.avoided.isEmpty()) {
            repair();
        }
        for (Copy copy : List.copyOf(copies.values())) {
            boolean isQuiet = outbox.quietMillis(copy.backup()) > run.peerSilenceMillis();
            boolean isStuck = outbox.quietMillis(copy.backup()) == 0 || copy.undelivered == 0;
            if ((run.avoided.contains(copy.backup()) && !copy.backup().equals(run.self)) || copy.isDamaged()) {
                tryNextBackup(copy);
            } else if ((copy.undelivered > 0 && isQuiet)
                    || (isStuck && run.now() - copy.deliveredMillis > LONGEST_SYNC_MILLIS)) {
                leaveSilentBackup(copy);
            } else if (copy.undelivered == 0 && run.now() - copy.sealMillis > SEAL_AGAIN_MILLIS) {
                askToSeal(copy);
            }
        }
    }

    /** Once the leader has been told and has let the attempt go on, a backup that is only slow is waited for. */
    private void leaveSilentBackup(Copy copy) {
        if (copy.hasComplained && run.isMoving(copy.backup())) {
            copy.deliveredMillis = run.now();
        } else {
            copy.silent.add(copy.backup());
            tryNextBackup(copy);
        }
    }

    void inherit(Replication earlier, Result result) {
        Pair pair = earlier.pairs.get(result.attempt());
        if (pair != null) {
            pairs.putIfAbsent(result.attempt(), new Pair(result, pair.partner()));
        }
    }

    void cancel(long attempt) {
        Copy copy = copies.remove(attempt);
        if (copy != null && !copy.isRepair) {
            outputs.drop(attempt);
        }
    }

    List<Report.Active> active() {
        return copies.values().stream()
                .filter(copy -> !copy.isRepair)
                .map(copy ->
                        new Report.Active(copy.result.attempt(), copy.result.stage(), copy.result.task(), true, null))
                .toList();
    }
}
