package reckon.site;

import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.PublishedFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.RemoteSite;
import reckon.input.stored.Regrouping;
import reckon.net.Transport;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;
import reckon.task.Preparation;

/** The leader's side of the workers' {@link SiteService}s. Safe for any thread. */
public final class RemoteSites {
    /** For each source, and anew after each sign of progress. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private static final long LEAST_BYTES_A_SECOND = 20_000_000;

    private record Call(String address, CompletableFuture<Optional<SiteMessage>> answer, AtomicLong heardNanos) {}

    private final BiConsumer<String, SiteMessage> send;
    private final Duration patience;
    private final LongSupplier clockNanos;
    private final String warehouse;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    /** Random, so that a late answer to this coordinator's previous process matches no call. */
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong());

    public RemoteSites(Transport transport, String warehouse) {
        this(transport::send, warehouse, TIMEOUT, System::nanoTime);
    }

    RemoteSites(BiConsumer<String, SiteMessage> send, String warehouse, Duration patience, LongSupplier clockNanos) {
        this.send = send;
        this.warehouse = warehouse;
        this.patience = patience;
        this.clockNanos = clockNanos;
    }

    public RemoteSite at(String address, int slots, Predicate<String> isAlive) {
        return new RemoteSite() {
            @Override
            public int mostAtOnce() {
                return Math.min(2 * slots, SiteService.MOST_SURVEYS);
            }

            @Override
            public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
                return call(
                                address,
                                patience.multipliedBy(requests.size()),
                                id -> new SiteMessage.AskSurvey(id, warehouse, requests))
                        .thenApply(answer -> answer.map(surveyed -> ((SiteMessage.Surveyed) surveyed).surveys()));
            }

            @Override
            public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
                return call(address, patience, id -> new SiteMessage.AskSample(id, warehouse, request))
                        .thenApply(answer -> answer.map(sampled -> ((SiteMessage.Sampled) sampled).sample()));
            }

            @Override
            public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
                return call(
                                address,
                                patience.plusSeconds(inspection.bytesToRead() / LEAST_BYTES_A_SECOND),
                                id -> new SiteMessage.AskInspection(id, warehouse, inspection))
                        .thenApply(answer -> answer.map(inspected -> ((SiteMessage.Inspected) inspected).found()));
            }

            @Override
            public boolean sendsHeartbeats() {
                return isAlive.test(address);
            }
        };
    }

    /** Has a worker read published files whole. The answer is empty if it stays silent. */
    public CompletableFuture<Optional<List<OutputFile>>> sum(String address, List<PublishedFile> files) {
        long bytes = files.stream().mapToLong(file -> file.written().bytes()).sum();
        return call(
                        address,
                        TIMEOUT.multipliedBy(2).plusSeconds(bytes / LEAST_BYTES_A_SECOND),
                        id -> new SiteMessage.AskSums(id, warehouse, files))
                .thenApply(answer -> answer.map(summed -> ((SiteMessage.Summed) summed).files()));
    }

    /** Has a worker store the rows of a source's files. The answer is empty if it stays silent. */
    public CompletableFuture<Optional<List<Preparation.Outcome>>> prepare(
            String address,
            String root,
            String project,
            String timeZone,
            Source source,
            Map<String, String> algorithms) {
        return call(
                        address,
                        TIMEOUT.multipliedBy(2),
                        id -> new SiteMessage.AskPreparation(
                                id, warehouse, root, project, timeZone, source, algorithms))
                .thenApply(answer -> answer.map(prepared -> ((SiteMessage.Prepared) prepared).outcomes()));
    }

    /** Likewise for a lot to regroup. Its upload gives no sign of progress, and may have a gigabyte. */
    public CompletableFuture<Optional<Boolean>> regroup(
            String address, String root, String project, String timeZone, Regrouping.Lot lot) {
        return call(
                        address,
                        TIMEOUT.multipliedBy(2),
                        id -> new SiteMessage.AskRegrouping(id, warehouse, root, project, timeZone, lot))
                .thenApply(answer -> answer.map(regrouped -> ((SiteMessage.Regrouped) regrouped).isStored()));
    }

    public void onMessage(SiteMessage answer) {
        Call call = calls.get(answer.id());
        if (call != null && answer instanceof SiteMessage.Advancing) {
            call.heardNanos().set(clockNanos.getAsLong());
        } else if (call != null) {
            call.answer().complete(Optional.of(answer));
        }
    }

    public void onDisconnect(String address) {
        calls.values().stream()
                .filter(call -> call.address().equals(address))
                .forEach(call -> call.answer().complete(Optional.empty()));
    }

    private CompletableFuture<Optional<SiteMessage>> call(
            String address, Duration timeout, LongFunction<SiteMessage> question) {
        long id = nextId.incrementAndGet();
        Call call = new Call(address, new CompletableFuture<>(), new AtomicLong(clockNanos.getAsLong()));
        calls.put(id, call);
        send.accept(address, question.apply(id));
        endOnceSilent(call, timeout);
        return call.answer().thenApply(answer -> {
            calls.remove(id);
            if (answer.orElse(null) instanceof SiteMessage.Failed failed) {
                throw new ReckonException(
                        failed.kind(),
                        failed.cause(),
                        failed.refused() ? new AccessDeniedException(failed.cause()) : null);
            }
            return answer;
        });
    }

    private void endOnceSilent(Call call, Duration timeout) {
        long leftNanos =
                timeout.toNanos() - (clockNanos.getAsLong() - call.heardNanos().get());
        if (leftNanos <= 0) {
            call.answer().complete(Optional.empty());
        } else {
            var _ = call.answer()
                    .copy()
                    .completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS)
                    .thenRun(() -> {
                        if (!call.answer().isDone()) {
                            endOnceSilent(call, timeout);
                        }
                    });
        }
    }
}
