package reckon.site;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import reckon.input.InputSite;
import reckon.net.Transport;
import reckon.plan.ReckonException;

/** The leader's side of the workers' {@link SiteService}s. Safe for any thread. */
public final class RemoteSites {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private record Call(String address, CompletableFuture<Optional<SiteMessage>> answer) {}

    private final Transport transport;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    /** Random, so that a late answer to this coordinator's previous process matches no call. */
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong());

    public RemoteSites(Transport transport) {
        this.transport = transport;
    }

    /** A worker that does not answer has no files. The run's expected count tells whether any are missing. */
    public InputSite at(String address) {
        return new InputSite() {
            @Override
            public Survey survey(SurveyRequest request) {
                return call(address, id -> new SiteMessage.AskSurvey(id, request))
                        .map(answer -> ((SiteMessage.Surveyed) answer).survey())
                        .orElse(Survey.EMPTY);
            }

            @Override
            public Sample sample(SampleRequest request) {
                return call(address, id -> new SiteMessage.AskSample(id, request))
                        .map(answer -> ((SiteMessage.Sampled) answer).sample())
                        .orElseThrow(() ->
                                new ReckonException(ReckonException.Kind.TRANSIENT, "the worker does not answer"));
            }
        };
    }

    public void onMessage(SiteMessage answer) {
        Call call = calls.get(answer.id());
        if (call != null) {
            call.answer().complete(Optional.of(answer));
        }
    }

    public void onDisconnect(String address) {
        calls.values().stream()
                .filter(call -> call.address().equals(address))
                .forEach(call -> call.answer().complete(Optional.empty()));
    }

    private Optional<SiteMessage> call(String address, LongFunction<SiteMessage> question) {
        long id = nextId.incrementAndGet();
        Call call = new Call(address, new CompletableFuture<>());
        calls.put(id, call);
        transport.send(address, question.apply(id));
        Optional<SiteMessage> answer = call.answer()
                .completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        calls.remove(id);
        if (answer.orElse(null) instanceof SiteMessage.Failed failed) {
            throw new ReckonException(failed.kind(), failed.cause());
        }
        return answer;
    }
}
