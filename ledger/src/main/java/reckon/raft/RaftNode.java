package reckon.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.ledger.LedgerView;
import reckon.plan.WarehouseMark;
import reckon.raft.Era.Pact;

/** One life of the library's server, from a start behind a closed {@link Gate} to its close. */
final class RaftNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

    /** The same in every cluster, so that a member with an empty folder knows it. Certificates keep clusters apart. */
    static final RaftGroupId GROUP = RaftGroupId.valueOf(UUID.fromString("7265636b-6f6e-4c65-6467-657200000001"));

    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(3);
    static final Duration LONGEST_WRITE = Duration.ofSeconds(10);

    private final Member self;
    private final MemberFolder folder;
    private final boolean founder;
    private final Gate gate;
    private final LedgerMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionTimeout electionTimeout = new ElectionTimeout(RatisSettings.CALM_LONGEST_TIMEOUT_MILLIS);
    private final Succession succession;
    private final ClientId client = ClientId.randomId();
    private final long life = new SecureRandom().nextLong();
    private final @Nullable Pact pact;
    private long lastFlushed;
    private long flushedNanos = System.nanoTime();

    /** @param pact the last that this process has entered */
    RaftNode(
            LedgerConfig config,
            Absentees absentees,
            @Nullable Pact pact,
            MutualTls tls,
            LedgerMachine.Observer observer,
            ServerServiceDefinition service)
            throws IOException {
        // The library would end the process when its port is taken.
        ExitUtils.disableSystemExit();
        folder = new MemberFolder(config);
        self = config.self();
        this.pact = pact;
        gate = new Gate(self.id(), absentees);
        succession = new Succession(self.id(), RatisSettings.CALM_LONGEST_TIMEOUT_MILLIS, this::transferTo);
        folder.open();
        folder.mend(GROUP.getUuid());
        machine = new LedgerMachine(observer);
        RaftProperties properties = RatisSettings.of(self, folder.log());
        Parameters parameters = new Parameters();
        parameters.put(GatedRpcType.GATE_PARAMETER, gate, Gate.class);
        GrpcConfigKeys.TLS.setConf(parameters, tls.forLibrary());
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters, (builder, _) -> builder.addService(service).intercept(gate));
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.id()))
                .setGroup(RaftGroup.valueOf(
                        GROUP, config.members().stream().map(Member::peer).toList()))
                .setStateMachineRegistry(_ -> {
                    RatisSettings.forGroup(properties);
                    return machine;
                })
                .setProperties(properties)
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP);
            founder = folder.open().founder();
        } catch (IOException | RuntimeException e) {
            server.close();
            machine.unlockFolder();
            throw new IOException(rootOf(e).toString(), e);
        }
    }

    static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }

    boolean isFounder() {
        return founder;
    }

    Member self() {
        return self;
    }

    Gate gate() {
        return gate;
    }

    LedgerMachine machine() {
        return machine;
    }

    void startVoting() {
        try {
            folder.markCaughtUp();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        gate.open(this::era);
    }

    int era() {
        return Era.of(division.getInfo().getCurrentTerm());
    }

    /** They hold only if this member leads in that term, both before and after the call. */
    Safekeeping.Facts facts() {
        long term = leadingTerm();
        // In this order, so that what is committed includes the entries of which the others tell.
        boolean isReplacing = !division.getRaftConf().getPreviousPeers().isEmpty();
        List<Member> members = members();
        long changed = machine.changedAt();
        String ledgerId = machine.read(LedgerView::ledgerId);
        WarehouseMark warehouse =
                members.size() < 3 ? null : machine.read(LedgerView::warehouse).orElse(null);
        long committed = division.getRaftLog().getLastCommittedIndex();
        long everywhere = isReplacing
                ? -1
                : members.stream()
                        .mapToLong(member -> member.id().equals(self.id())
                                ? division.getRaftLog().getFlushIndex()
                                : gate.acknowledgedBy(member.id()))
                        .min()
                        .orElse(-1);
        return new Safekeeping.Facts(term, committed, changed, everywhere, isReplacing, ledgerId, warehouse);
    }

    Report report() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
            last = snapshot.getTermIndex();
        }
        return new Report(
                self,
                gate.isOpen(),
                (last == null && !founder) || folder.hasLostEntries(),
                last == null ? -1 : last.getTerm(),
                last == null ? -1 : last.getIndex(),
                machine.read(view -> view.ledgerIds()),
                members(),
                membersOf(division.getRaftConf().getPreviousPeers()),
                gate.absentees().ids(),
                new Era(era(), life, pact));
    }

    List<Member> members() {
        return membersOf(division.getRaftConf().getCurrentPeers());
    }

    private static List<Member> membersOf(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(Member::of)
                .sorted(Comparator.comparing(Member::id))
                .toList();
    }

    Optional<String> leaderId() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
    }

    /** The term in which this member leads and has applied all earlier entries, or 0. */
    long leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
    }

    /** For one thread, which calls it at every tick. */
    void adaptElectionTimeout() {
        long millis = electionTimeout.millis(division.getInfo().getCurrentTerm(), System.nanoTime() / 1_000_000);
        if (millis != longestTimeoutMillis()) {
            LOG.info("Coordinator {} now waits up to {} ms for the others", self.id(), millis);
            RatisSettings.setLongestTimeout(division.properties(), millis);
        }
    }

    ElectionBrake newElectionBrake() {
        return new ElectionBrake(division);
    }

    int longestTimeoutMillis() {
        return division.properties().maxRpcTimeoutMs();
    }

    /**
     * Whether entries have long waited for this member's disk. A leader then hands over: it commits nothing that it has
     * not stored itself, and its heartbeats keep the others from standing. For one thread, which calls it at every tick.
     */
    boolean giveWayIfDiskHangs() {
        long flushed = division.getRaftLog().getFlushIndex();
        if (flushed != lastFlushed || flushed >= division.getRaftLog().getNextIndex() - 1) {
            lastFlushed = flushed;
            flushedNanos = System.nanoTime();
        }
        boolean hangs = System.nanoTime() - flushedNanos > LONGEST_WRITE.toNanos();
        if (hangs && division.getInfo().isLeader()) {
            var _ = handOver();
        }
        return hangs;
    }

    boolean hasApplied(long index) {
        return division.getInfo().getLastAppliedIndex() >= index;
    }

    /** Whether everything that is known to be committed has been applied. */
    boolean hasReplayed() {
        return hasApplied(division.getRaftLog().getLastCommittedIndex());
    }

    boolean isAlive() {
        return division.getInfo().isAlive() && machine.failure().isEmpty();
    }

    /** Goes to this member alone and is never sent again, so that no command is applied twice. */
    CompletableFuture<Void> append(byte[] entry) {
        return call(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build()));
    }

    /** A member that needs a snapshot which has rotted since it was taken would refuse it again and again. */
    void renewSnapshotIfDamaged() {
        SnapshotInfo snapshot = machine.getLatestSnapshot();
        if (snapshot != null
                && !DamagedLog.matchesChecksum(snapshot.getFiles().getFirst().getPath())) {
            LOG.warn("The ledger's snapshot is damaged, so a new one is taken");
            var _ = call(() -> server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                    client, server.getId(), GROUP, CallId.getAndIncrement(), SNAPSHOT_TIMEOUT.toMillis(), 1)));
        }
    }

    CompletableFuture<Void> handOver() {
        return succession.handOver(division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .map(follower -> new Succession.Follower(
                        follower.getId().getId().toStringUtf8(), follower.getLastRpcElapsedTimeMs()))
                .toList());
    }

    private CompletableFuture<Void> transferTo(String id) {
        return call(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                        client,
                        server.getId(),
                        GROUP,
                        CallId.getAndIncrement(),
                        RaftPeerId.valueOf(id),
                        HAND_OVER_TIMEOUT.toMillis())))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "Coordinator {} did not take over: {}",
                                id,
                                rootOf(failure).getMessage());
                    }
                });
    }

    CompletableFuture<Void> setMembers(List<Member> members) {
        return call(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                client,
                server.getId(),
                GROUP,
                CallId.getAndIncrement(),
                members.stream().map(Member::peer).toList())));
    }

    private static CompletableFuture<Void> call(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
        try {
            return request.get().thenAccept(reply -> {
                if (!reply.isSuccess()) {
                    throw new CompletionException(reply.getException());
                }
            });
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            Closing.close(server, division);
        } finally {
            machine.unlockFolder();
        }
    }
}
