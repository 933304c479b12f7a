package reckon.coordinator;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.planner.Planned;
import reckon.warehouse.Warehouse;

/** Turns a request into a run in the ledger. Its methods block. */
final class Admission {
    private static final Duration LONGEST_WAIT_FOR_EARLIER_RUNS = Duration.ofHours(1);

    private record PinnedInput(String path, long bytes, String fingerprint) {}

    private final Services services;
    private final Publisher publisher;
    private final SchedulerHost scheduler;
    /** Held to admit a run that draws numbers. */
    private final Lock numbering = new ReentrantLock(true);

    Admission(Services services, Publisher publisher, SchedulerHost scheduler) {
        this.services = services;
        this.publisher = publisher;
        this.scheduler = scheduler;
    }

    Run admit(PipelineRequest request) {
        Instant submitted = Instant.now();
        String key = Optional.ofNullable(request.key())
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "the request needs a `key`"));
        Warehouse.checkKey(key);
        long deadlineMillis = deadlineMillis(request);
        publisher.requireInStep();
        services.warehouse().checkPlaceOf(key);
        Planned planned = services.planning().with(request, submitted, scheduler, Planning::plan);
        if (!drawsNumbers(planned.plan())) {
            return record(key, request, submitted, deadlineMillis, planned);
        }
        numbering.lock();
        try {
            if (planned.plan().sources().stream()
                    .anyMatch(source -> source.spec().published())) {
                // It may leave out what was already billed, so it must see every run that numbers before it.
                awaitEarlierRuns(key, deadlineMillis);
                planned = services.planning().with(request, submitted, scheduler, Planning::plan);
            }
            return record(key, request, submitted, deadlineMillis, planned);
        } finally {
            numbering.unlock();
        }
    }

    /** The files of the run's input, each counted once. Tables of earlier runs are not among them. */
    static int inputFiles(List<Source> sources) {
        return (int) pinned(sources).map(PinnedInput::path).distinct().count();
    }

    private Run record(String key, PipelineRequest request, Instant submitted, long deadlineMillis, Planned planned) {
        StagePlan plan = planned.plan();
        byte[] admitted = AdmittedPlan.of(request, planned).encode();
        Command admit = new Command.Admit(
                key,
                digest(request, plan),
                drawsNumbers(plan),
                request.again(),
                submitted.toEpochMilli(),
                deadlineMillis,
                admitted);
        return ((Reply.Admitted) services.majority().require(admit)).run();
    }

    private void awaitEarlierRuns(String key, long deadlineMillis) {
        Duration limit = deadlineMillis == 0
                ? LONGEST_WAIT_FOR_EARLIER_RUNS
                : Duration.ofMillis(deadlineMillis - System.currentTimeMillis());
        services.majority().apply(new Command.NoOp());
        var _ = services.changes()
                .await(limit, () -> publisher.isClosed() || services.majority().read(view -> mayPin(view, key)));
        if (publisher.isClosed()) {
            throw services.majority().notLeader();
        } else if (!services.majority().read(view -> mayPin(view, key))) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the run reads earlier runs, and one of those was not published in time");
        }
    }

    private static boolean mayPin(LedgerView view, String key) {
        boolean attaches =
                view.run(key).filter(run -> run.state() != Run.State.FAILED).isPresent();
        return attaches
                || (view.unpublished().isEmpty() && view.undecided().stream().noneMatch(Run::drawsNumbers));
    }

    private static boolean drawsNumbers(StagePlan plan) {
        return plan.stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .anyMatch(Rel.Numbering.class::isInstance);
    }

    /** What makes two submissions the same night. Ledgers and warehouses store it, so its recipe never changes. */
    private static String digest(PipelineRequest request, StagePlan plan) {
        List<String> files = pinned(plan.sources())
                .map(file -> file.path() + " " + file.bytes() + " " + file.fingerprint())
                .distinct()
                .sorted()
                .toList();
        byte[] identity = Json.TEXT.writeValueAsBytes(List.of(request.sql(), request.variables(), files));
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(identity));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Stream<PinnedInput> pinned(List<Source> sources) {
        return sources.stream()
                .filter(source -> !source.spec().published())
                .flatMap(source -> source.files().stream())
                .map(file -> new PinnedInput(file.path(), file.bytes(), file.fingerprint()));
    }

    private static long deadlineMillis(PipelineRequest request) {
        try {
            return request.deadline() == null
                    ? 0
                    : Math.max(1, Instant.parse(request.deadline()).toEpochMilli());
        } catch (DateTimeParseException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "the deadline is not an instant like 2027-01-05T06:00:00Z", e);
        }
    }
}
