package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class GateTest {
    private final Gate gate = new Gate("self", new Absentees("self"));
    private final List<String> events = new CopyOnWriteArrayList<>();

    @Test
    void lateAppendEndsBeforeTheNextLeadersMessageIsLookedAt() throws Exception {
        gate.open(() -> 0);
        CompletableFuture<Void> checked = new CompletableFuture<>();
        CompletableFuture<Void> electionEnded = new CompletableFuture<>();
        Thread late = Thread.ofPlatform()
                .start(() -> deliver("old", () -> {
                    checked.complete(null);
                    electionEnded.join();
                }));
        checked.join();
        Thread next = Thread.ofPlatform().start(() -> deliver("new", () -> {}));
        while (next.isAlive() && next.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        electionEnded.complete(null);
        late.join();
        next.join();

        assertThat(events).containsExactly("old", "new");
        assertThat(RaftServerConfigKeys.Log.appendEntriesComposeEnabled(
                        RatisSettings.of(new Member("self", "127.0.0.1", 1), Path.of("log"))))
                .as("the library appends after the call has returned")
                .isFalse();
    }

    @Test
    void absenteeIsNotHeard() {
        gate.open(() -> 0);
        gate.absentees().add(List.of("frozen"));
        deliver("frozen", () -> {});
        deliver("present", () -> {});
        assertThat(events).containsExactly("FAILED_PRECONDITION", "present");
    }

    @Test
    void messageForAnotherMemberIsNotAnswered() {
        gate.open(() -> 0);
        deliver("leader", "other", () -> {});
        assertThat(events).containsExactly("FAILED_PRECONDITION");
    }

    private void deliver(String sender, Runnable beforeAppending) {
        deliver(sender, "self", beforeAppending);
    }

    private void deliver(String sender, String receiver, Runnable beforeAppending) {
        ServerCall.Listener<AppendEntriesRequestProto> library = new ServerCall.Listener<>() {
            @Override
            public void onMessage(AppendEntriesRequestProto message) {
                beforeAppending.run();
                events.add(sender);
            }
        };
        gate.interceptCall(new Call(), new Metadata(), (_, _) -> library)
                .onMessage(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(ByteString.copyFromUtf8(sender))
                                .setReplyId(ByteString.copyFromUtf8(receiver)))
                        .build());
    }

    private final class Call extends ServerCall<AppendEntriesRequestProto, AppendEntriesReplyProto> {
        @Override
        public void request(int messages) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(AppendEntriesReplyProto message) {}

        @Override
        public void close(Status status, Metadata trailers) {
            events.add(status.getCode().name());
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<AppendEntriesRequestProto, AppendEntriesReplyProto> getMethodDescriptor() {
            return RaftServerProtocolServiceGrpc.getAppendEntriesMethod();
        }
    }
}
