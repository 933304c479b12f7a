package reckon.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.ProtoUtils;

/** The library's gRPC transport, except that a member behind its {@link Gate} asks for no votes, and none talks to its {@link Absentees}. Loaded by name. */
public final class GatedRpcType implements RpcType {
    static final String GATE_PARAMETER = "reckon.gate";

    @Override
    public String name() {
        return GatedRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        Gate gate = parameters.getNonNull(GATE_PARAMETER, Gate.class);
        return new GrpcFactory(parameters) {
            @Override
            public GrpcServices newRaftServerRpc(RaftServer server) {
                GrpcServicesImpl plain = (GrpcServicesImpl) super.newRaftServerRpc(server);
                return new GatedServices(server, plain, gate, new Reconnection(plain));
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                gate.leads(follower);
                return new Appender(server, state, follower);
            }
        };
    }

    private static final class Appender extends GrpcLogAppender {
        Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
            super(server, state, follower);
        }

        @Override
        public void run() throws IOException {
            while (isRunning()
                    && services().gate().absentees().contains(getFollowerId().toString())) {
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
            Thread watcher =
                    Thread.ofVirtual().start(() -> services().reconnection().watch(getFollower()));
            try {
                super.run();
            } finally {
                watcher.interrupt();
            }
        }

        @Override
        public GrpcServicesImpl getServerRpc() {
            return services().plain();
        }

        private GatedServices services() {
            return (GatedServices) getServer().getRaftServer().getServerRpc();
        }
    }

    private record GatedServices(RaftServer server, GrpcServicesImpl plain, Gate gate, Reconnection reconnection)
            implements GrpcServices {
        @Override
        public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
            if (!gate.isOpen()) {
                throw new IOException("this member has not joined yet");
            }
            RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
            if (gate.absentees().contains(voter.toString())) {
                throw new IOException(voter + " missed a recovery");
            }
            DivisionInfo self = server.getDivision(
                            ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
                    .getInfo();
            FutureTask<RequestVoteReplyProto> vote = new FutureTask<>(() -> ask(voter, request));
            Thread.ofPlatform().name("vote").daemon().start(vote);
            // The message that ends a candidacy waits for this call, and holds up all others meanwhile.
            while (self.isCandidate()) {
                try {
                    return vote.get(10, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    // The library's own timeout ends the call.
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    break;
                } catch (ExecutionException e) {
                    throw new IOException(e.getCause());
                }
            }
            throw new IOException("the election is over");
        }

        private RequestVoteReplyProto ask(RaftPeerId voter, RequestVoteRequestProto request) throws IOException {
            try {
                RequestVoteReplyProto vote = plain.requestVote(request);
                reconnection.answered(voter);
                // The library discounts a vote that shows an empty log, and then no recovery could elect a leader.
                // A voter has passed its gate, which is the stronger check.
                return vote.toBuilder().clearLastEntry().build();
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.UNAVAILABLE) {
                    // gRPC would back off for up to two minutes from a peer that has been down for long.
                    plain.handleException(voter, e, true);
                } else {
                    reconnection.unanswered(voter);
                }
                throw e;
            }
        }

        @Override
        public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
            return plain.appendEntries(request);
        }

        @Override
        public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
            return plain.installSnapshot(request);
        }

        @Override
        public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
                throws IOException {
            return plain.startLeaderElection(request);
        }

        @Override
        public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {
            plain.handleException(peer, e, reconnect);
        }

        @Override
        public void addRaftPeers(Collection<RaftPeer> peers) {
            peers.forEach(peer -> gate.dials(Member.of(peer)));
            plain.addRaftPeers(peers);
        }

        @Override
        public InetSocketAddress getInetSocketAddress() {
            return plain.getInetSocketAddress();
        }

        @Override
        public RpcType getRpcType() {
            return plain.getRpcType();
        }

        @Override
        public void start() throws IOException {
            plain.start();
        }

        @Override
        public void close() throws IOException {
            plain.close();
        }
    }
}
