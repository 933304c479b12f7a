package reckon.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.leader.FollowerInfo;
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
    private volatile boolean open;

    void open() {
        open = true;
    }

    boolean isOpen() {
        return open;
    }

    void leads(FollowerInfo follower) {
        followers.put(follower.getId().toString(), follower);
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
        if (open || PeerLinks.SERVICE.equals(call.getMethodDescriptor().getServiceName())) {
            return next.startCall(call, headers);
        }
        call.close(Status.FAILED_PRECONDITION.withDescription("the member has not joined yet"), new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
