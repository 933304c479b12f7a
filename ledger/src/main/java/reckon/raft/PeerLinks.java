package reckon.raft;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Json;

/**
 * The one call that passes a closed {@link Gate}. It shares the port and the certificates of Raft's traffic. A member of
 * another release is neither answered nor heard, so no gate opens on its word, and its own stays closed.
 */
final class PeerLinks implements AutoCloseable {
    static final String SERVICE = "reckon.Gate";
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    /**
     * Raised whenever the ledger's records gain a field, also within one stored format: a member of an earlier release
     * would drop it from its snapshots.
     */
    static final int RELEASE = 9;

    enum Wish {
        REPORT,
        /** A leader is also to commit an entry without the sender, and then let it in. */
        JOIN,
        /** The operator accepts the loss of what only missing disks hold. */
        FORCE,
        /** Only the answer's clock is wanted, and the sender's report has no effect. */
        TIME
    }

    /** @param format the sender's {@link #RELEASE}; null from a release before 0.5.0 */
    record Question(Wish wish, Report from, @Nullable Integer format) {
        Question(Wish wish, Report from) {
            this(wish, from, RELEASE);
        }
    }

    enum Leave {
        NONE,
        GRANTED,
        NOT_A_MEMBER
    }

    /** @param clockMillis the sender's time; null from a release before 0.19.0 */
    record Answer(
            Report report,
            Leave leave,
            @Nullable Integer format,
            @Nullable Long clockMillis) {
        Answer(Report report, Leave leave) {
            this(report, leave, RELEASE, System.currentTimeMillis());
        }
    }

    private static final MethodDescriptor<Question, Answer> ASK = MethodDescriptor.newBuilder(
                    new AsJson<>(Question.class), new AsJson<>(Answer.class))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(SERVICE + "/Ask")
            .build();

    private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);

    private final SslContext tls;
    private final Set<String> ofOtherRelease = new ConcurrentSkipListSet<>();
    private final Map<Member, ManagedChannel> channels = new ConcurrentHashMap<>();

    PeerLinks(SslContext tls) {
        this.tls = tls;
    }

    ServerServiceDefinition service(Function<Question, CompletableFuture<Answer>> answerer) {
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(ASK, ServerCalls.asyncUnaryCall((question, caller) -> {
                    if (isOfOtherRelease(question.from(), question.format())) {
                        caller.onError(Status.FAILED_PRECONDITION
                                .withDescription("this member runs another release")
                                .asRuntimeException());
                        return;
                    }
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

    private boolean isOfOtherRelease(Report sender, @Nullable Integer format) {
        if (Objects.equals(format, RELEASE)) {
            ofOtherRelease.remove(sender.member().id());
            return false;
        }
        if (ofOtherRelease.add(sender.member().id())) {
            LOG.warn(
                    "Refused {}, which runs another release of Reckon. All nodes need the same.",
                    sender.member().describe());
        }
        return true;
    }

    /** Names the members that were last heard with another release, which may be why this one cannot join. */
    Standing explain(Standing standing) {
        return standing.phase() != Standing.Phase.BLOCKED || ofOtherRelease.isEmpty()
                ? standing
                : new Standing(
                        standing.phase(),
                        "Another release of Reckon runs on %s, and all nodes need the same. %s"
                                .formatted(String.join(", ", ofOtherRelease), standing.detail()));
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
                result.complete(Optional.of(answer)
                        .filter(it -> it.report().member().equals(member))
                        .filter(it -> !isOfOtherRelease(it.report(), it.format())));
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
