package reckon.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Draft;
import reckon.ledger.FormerLog;
import reckon.ledger.LedgerView;
import reckon.ledger.Replica;

/** Feeds the library's committed entries to a {@link Replica}, and keeps its snapshots. */
final class LedgerMachine extends BaseStateMachine {
    /** Called on the library's threads, so neither may block. */
    interface Observer {
        void applied(long index, Replica.Applied applied);

        void roleChanged();
    }

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final Observer observer;
    private final Object lock = new Object();
    private Replica replica = new Replica();
    private long changedAt = -1;
    private volatile @Nullable RaftStorage locked;
    private volatile @Nullable Path segments;
    private volatile @Nullable SyncedMark synced;
    private volatile @Nullable Throwable failure;

    LedgerMachine(Observer observer) {
        this.observer = observer;
    }

    <T> T read(Function<LedgerView, T> reader) {
        synchronized (lock) {
            return reader.apply(replica.view());
        }
    }

    /** The index of the last entry that has changed the ledger, or a later one. */
    long changedAt() {
        synchronized (lock) {
            return changedAt;
        }
    }

    Draft draft() {
        synchronized (lock) {
            return replica.draft();
        }
    }

    Optional<FormerLog> formerLog() {
        synchronized (lock) {
            return replica.formerLog();
        }
    }

    Optional<Throwable> failure() {
        return Optional.ofNullable(failure);
    }

    /** For when the server is closed. One that has failed can keep the lock, and no later one could start. */
    void unlockFolder() throws IOException {
        RaftStorage storage = locked;
        if (storage != null) {
            storage.close();
        }
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        locked = storage;
        super.initialize(server, group, storage);
        segments = storage.getStorageDir().getCurrentDir().toPath();
        snapshots.init(storage);
        SyncedMark mark = new SyncedMark(storage.getStorageDir().getRoot().toPath());
        mark.createIfMissing();
        synced = mark;
        MemberFolder.syncUpwards(storage.getStorageDir().getRoot().toPath());
        getLifeCycle().startAndTransition(() -> load(snapshots.getLatestSnapshot()));
    }

    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    /** The leader has sent a snapshot, which is about to replace our log. */
    @Override
    public void reinitialize() throws IOException {
        SingleFileSnapshotInfo sent = snapshots.loadLatestSnapshot();
        MemberFolder.syncUpwards(sent.getFile().getPath());
        getLifeCycle().startAndTransition(() -> load(sent));
    }

    private void load(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
        if (snapshot != null) {
            Replica loaded = new Replica(Files.readAllBytes(snapshot.getFile().getPath()));
            synchronized (lock) {
                replica = loaded;
                changedAt = snapshot.getIndex();
            }
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        Optional<Replica.Applied> applied;
        synchronized (lock) {
            try {
                applied = replica.apply(
                        entry.getIndex(),
                        entry.getTerm(),
                        entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
                if (applied.filter(Replica.Applied::changes).isPresent()) {
                    changedAt = entry.getIndex();
                }
            } catch (RuntimeException e) {
                // Skipping an entry would let this member's ledger differ from the others'.
                failure = e;
                throw e;
            }
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        applied.ifPresent(whole -> observer.applied(entry.getIndex(), whole));
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /**
     * The library calls this, syncs its segment, and waits for the answer before it acknowledges entries. It does not sync
     * the folder that names the segment and the file with the term.
     */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        return SyncedMark.onceAwaited(() -> {
            MemberFolder.sync(Objects.requireNonNull(segments));
            Objects.requireNonNull(synced).write(logIndex);
        });
    }

    /** A new leader overwrites entries from this one on. The mark is lowered again, as their sync may be under way. */
    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        SyncedMark.Change lowering = () -> Objects.requireNonNull(synced).lowerTo(logIndex - 1);
        try {
            lowering.make();
            return SyncedMark.onceAwaited(lowering);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex last = getLastAppliedTermIndex();
        if (failure != null || last.getIndex() < 0 || formerLog().isPresent()) {
            return -1;
        }
        byte[] bytes;
        synchronized (lock) {
            try {
                bytes = replica.snapshot();
            } catch (RuntimeException e) {
                // The library then keeps the log and goes on. At any other exception it closes the server.
                throw new IOException("Cannot encode the ledger's snapshot", e);
            }
        }
        File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
        MemberFolder.writeDurably(file.toPath(), bytes);
        FileInfo info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(info, last));
        return last.getIndex();
    }

    @Override
    public SimpleStateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public void notifyLeaderReady() {
        observer.roleChanged();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        observer.roleChanged();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        failure = cause;
    }
}
