package reckon.raft;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Cuts a member off from Raft's traffic until it is opened. To the library that is a network partition, which it
 * survives; meanwhile it loads its log, and the member can talk to its peers over {@link PeerLinks}.
 */
final class Gate implements ServerInterceptor {
    private final Map<String, FollowerInfo> followers = new ConcurrentHashMap<>();
    private final Map<String, Member> dialled = new ConcurrentHashMap<>();
    private final String self;
    private final Absentees absentees;
    private final Lock turn = new ReentrantLock(true);
    private volatile IntSupplier era = () -> 0;
    private volatile boolean open;

    Gate(String self, Absentees absentees) {
        this.self = self;
        this.absentees = absentees;
    }

    Absentees absentees() {
        return absentees;
    }

    /** @param era the member's, at each moment */
    void open(IntSupplier era) {
        this.era = era;
        open = true;
    }

    boolean isOpen() {
        return open;
    }

    /** The library keeps the first address that it is given for an id, for the life of its server. */
    void dials(Member member) {
        dialled.putIfAbsent(member.id(), member);
    }

    /** Present if the library would look for this member at another address. */
    Optional<Member> mistakenFor(Member member) {
        return Optional.ofNullable(dialled.get(member.id())).filter(first -> !first.equals(member));
    }

    void leads(FollowerInfo follower) {
        followers.put(follower.getId().toString(), follower);
    }

    /** The highest index that this member has acknowledged to a leader in this life, or -1. */
    long acknowledgedBy(String memberId) {
        FollowerInfo follower = followers.get(memberId);
        return follower == null ? -1 : follower.getMatchIndex();
    }

    /** A leader never sends an entry again that a follower has acknowledged, so one with an old disk would starve. */
    void forgetProgressBeyond(String memberId, long lastIndex) {
        FollowerInfo follower = followers.get(memberId);
        if (follower != null && follower.getMatchIndex() > lastIndex) {
            follower.setSnapshotIndex(-1);
        }
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        if (PeerLinks.SERVICE.equals(call.getMethodDescriptor().getServiceName())) {
            return next.startCall(call, headers);
        }
        if (open) {
            return new Admitted<>(call, next.startCall(call, headers));
        }
        call.close(Status.FAILED_PRECONDITION.withDescription("the member has not joined yet"), new Metadata());
        return new ServerCall.Listener<>() {};
    }

    /**
     * Hands the library one message at a time. It checks an append's term, may then wait, and appends without looking
     * again, so a vote or a later leader's entries must not come between. The sender of each message is looked at, since
     * a stream can be older than a recovery.
     */
    private final class Admitted<Q> extends SimpleForwardingServerCallListener<Q> {
        private final ServerCall<Q, ?> call;
        private boolean refused;

        Admitted(ServerCall<Q, ?> call, ServerCall.Listener<Q> library) {
            super(library);
            this.call = call;
        }

        @Override
        public void onMessage(Q message) {
            Optional<String> objection = objectionTo(headOf(message))
                    .or(() -> termOf(message)
                            .filter(term -> Era.of(term) != era.getAsInt())
                            .map(_ -> "the sender is of another era"));
            if (!refused && objection.isPresent()) {
                refused = true;
                call.close(Status.FAILED_PRECONDITION.withDescription(objection.get()), new Metadata());
            } else if (!refused) {
                inTurn(() -> super.onMessage(message));
            }
        }

        @Override
        public void onHalfClose() {
            if (!refused) {
                inTurn(super::onHalfClose);
            }
        }
    }

    private void inTurn(Runnable handling) {
        turn.lock();
        try {
            handling.run();
        } finally {
            turn.unlock();
        }
    }

    /** The library answers whatever reaches it, and a leader with a wrong address would count this member twice. */
    private Optional<String> objectionTo(RaftRpcRequestProto head) {
        if (!head.getReplyId().isEmpty() && !head.getReplyId().toStringUtf8().equals(self)) {
            return Optional.of("this is " + self);
        }
        return absentees.contains(head.getRequestorId().toStringUtf8())
                ? Optional.of("the sender missed a recovery")
                : Optional.empty();
    }

    private static Optional<Long> termOf(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto entries -> Optional.of(entries.getLeaderTerm());
            case RequestVoteRequestProto vote -> Optional.of(vote.getCandidateTerm());
            case InstallSnapshotRequestProto snapshot -> Optional.of(snapshot.getLeaderTerm());
            case StartLeaderElectionRequestProto election ->
                Optional.of(election.getLeaderLastEntry().getTerm());
            default -> Optional.empty();
        };
    }

    private static RaftRpcRequestProto headOf(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto entries -> entries.getServerRequest();
            case RequestVoteRequestProto vote -> vote.getServerRequest();
            case InstallSnapshotRequestProto snapshot -> snapshot.getServerRequest();
            case StartLeaderElectionRequestProto election -> election.getServerRequest();
            default -> RaftRpcRequestProto.getDefaultInstance();
        };
    }
}
