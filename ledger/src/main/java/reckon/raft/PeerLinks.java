package reckon.raft;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import reckon.plan.Json;

/** The one call that passes a closed {@link Gate}. It shares the port and the certificates of Raft's traffic. */
final class PeerLinks implements AutoCloseable {
    static final String SERVICE = "reckon.Gate";
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    enum Wish {
        REPORT,
        /** A leader is also to commit an entry without the sender, and then let it in. */
        JOIN,
        /** The operator accepts the loss of what only missing disks hold. */
        FORCE
    }

    record Question(Wish wish, Report from) {}

    enum Leave {
        NONE,
        GRANTED,
        NOT_A_MEMBER
    }

    record Answer(Report report, Leave leave) {}

    private static final MethodDescriptor<Question, Answer> ASK = MethodDescriptor.newBuilder(
                    new AsJson<>(Question.class), new AsJson<>(Answer.class))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(SERVICE + "/Ask")
            .build();

    private final SslContext tls;
    private final Map<Member, ManagedChannel> channels = new ConcurrentHashMap<>();

    PeerLinks(SslContext tls) {
        this.tls = tls;
    }

    static ServerServiceDefinition service(Function<Question, CompletableFuture<Answer>> answerer) {
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(ASK, ServerCalls.asyncUnaryCall((question, caller) -> {
                    var _ = answerer.apply(question).whenComplete((answer, failure) -> {
                        if (failure == null) {
                            caller.onNext(answer);
                            caller.onCompleted();
                        } else {
                            caller.onError(failure);
                        }
                    });
                }))
                .build();
    }

    /** Empty if that member did not answer in time. */
    CompletableFuture<Optional<Answer>> ask(Member member, Question question) {
        ManagedChannel channel = channels.computeIfAbsent(
                member,
                _ -> NettyChannelBuilder.forTarget(member.address())
                        .proxyDetector(_ -> null)
                        .sslContext(tls)
                        .idleTimeout(10, TimeUnit.SECONDS)
                        .build());
        channel.resetConnectBackoff();
        CompletableFuture<Optional<Answer>> result = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
        ClientCalls.asyncUnaryCall(channel.newCall(ASK, options), question, new StreamObserver<>() {
            @Override
            public void onNext(Answer answer) {
                // Another member may listen at that address by now.
                result.complete(
                        Optional.of(answer).filter(it -> it.report().member().equals(member)));
            }

            @Override
            public void onError(Throwable failure) {
                result.complete(Optional.empty());
            }

            @Override
            public void onCompleted() {
                result.complete(Optional.empty());
            }
        });
        return result;
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    private record AsJson<T>(Class<T> type) implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T value) {
            return new ByteArrayInputStream(Json.BINARY.writeValueAsBytes(value));
        }

        @Override
        public T parse(InputStream in) {
            return Json.BINARY.readValue(in, type);
        }
    }
}
