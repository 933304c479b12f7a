package reckon.coordinator.checks;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.RunCheck;
import reckon.plan.Lists;
import reckon.warehouse.FileVersion;

/**
 * Has every published run checked once, and again at intervals. An idle cluster reads without a pause, and stops between
 * two waves when a night comes. One that stays busy reads for a tenth of the time. One thread does it, for one term.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final Duration INTERVAL = Duration.parse(System.getProperty("reckon.checkInterval", "P30D"));

    /** For a damaged run, which may have been restored, and after a check that failed. */
    private static final Duration SOONER = Duration.ofMinutes(10);

    /**
     * A script's next run comes sooner. It would meet a wave that loads the store for seconds if the last run was large, so the
     * cluster must have been idle for as long as that one took, within these limits.
     */
    private static final Duration LEAST_QUIET = Duration.ofSeconds(2);

    private static final Duration MOST_QUIET = Duration.ofSeconds(30);

    /** How long the checks wait for an idle cluster. A night is over sooner. */
    private static final Duration PATIENCE = Duration.parse(System.getProperty("reckon.checkPatience", "PT5M"));

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(3);
    private static final int RESTS_A_WAVE = 9;
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

    private final Majority majority;
    private final Publisher publisher;
    private final RunChecks checks;
    private final BooleanSupplier isAdmitting;
    private final BooleanSupplier hasWorkers;
    private final Map<String, Long> failedAtMillis = new HashMap<>();
    /** By id, how the files of the damaged runs looked before their last check. */
    private final Map<String, List<Optional<FileVersion>>> damaged = new HashMap<>();

    private final Patience patience = new Patience(PATIENCE, System::nanoTime);

    private long nextLookNanos = System.nanoTime();
    private long busyNanos = System.nanoTime();
    private long withoutRunsNanos = busyNanos;
    private long lastSpellNanos;
    private long waveNanos = busyNanos;

    public Scrubber(
            Majority majority,
            Publisher publisher,
            RunChecks checks,
            BooleanSupplier isAdmitting,
            BooleanSupplier hasWorkers) {
        this.majority = majority;
        this.publisher = publisher;
        this.checks = checks;
        this.isAdmitting = isAdmitting;
        this.hasWorkers = hasWorkers;
    }

    public void start() {
        Threads.keepUp("scrubber", () -> {
            while (!publisher.isClosed()) {
                try {
                    awaitTurn();
                    restored().or(() -> majority.read(this::mostDue)).ifPresentOrElse(this::check, this::pause);
                } catch (NotLeaderException e) {
                    var _ = majority.changes().await(LOOK_AGAIN, publisher::isClosed);
                }
            }
        });
    }

    /** A damaged run whose files or manifest may have been restored. */
    private Optional<Run> restored() {
        long startNanos = System.nanoTime();
        if (startNanos - nextLookNanos < 0) {
            return Optional.empty();
        }
        List<Run> runs = majority.read(view -> Lists.filter(
                view.committedAnywhere(),
                run -> RunChecks.knownDamageOf(run, view).isPresent()));
        damaged.keySet().retainAll(Lists.map(runs, Run::id));
        for (Run run : runs) {
            List<Optional<FileVersion>> versions = checks.versionsOf(run);
            if (!versions.equals(damaged.put(run.id(), versions))) {
                return Optional.of(run);
            }
        }
        nextLookNanos = startNanos + Math.max(BETWEEN_LOOKS.toNanos(), RESTS_A_WAVE * (System.nanoTime() - startNanos));
        return Optional.empty();
    }

    private void check(Run run) {
        try {
            RunCheck check = checks.check(run, this::awaitTurn);
            if (!check.isSound()) {
                LOG.warn("Run {} is damaged. {} {}", run.key(), check.damage(), check.lostClaims());
            }
        } catch (NotLeaderException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.info("Run {} will be checked later: {}", run.key(), e.toString());
            failedAtMillis.put(run.id(), System.currentTimeMillis());
            pause();
        }
    }

    /** A new run comes first, unless the cluster stays busy, when new ones might never end. */
    private Optional<Run> mostDue(LedgerView view) {
        long now = System.currentTimeMillis();
        return view.committedAnywhere().reversed().stream()
                .filter(run -> run.state() == Run.State.PUBLISHED && dueMillisOf(run, view) <= now)
                .min(Comparator.comparingLong(run -> dueMillisOf(run, view)));
    }

    private long dueMillisOf(Run run, LedgerView view) {
        long due = view.checkOf(run.id())
                .map(last -> last.atMillis() + (last.isSound() ? INTERVAL : SOONER).toMillis())
                .orElse(patience.isOver() ? run.admittedAtMillis() : 0);
        Long failed = failedAtMillis.get(run.id());
        return failed == null ? due : Math.max(due, failed + SOONER.toMillis());
    }

    private void awaitTurn() {
        Duration wave = Duration.ofNanos(System.nanoTime() - waveNanos);
        if (patience.isOver()) {
            var _ = majority.changes()
                    .await(Collections.min(List.of(wave.multipliedBy(RESTS_A_WAVE), PATIENCE)), publisher::isClosed);
        }
        while (!publisher.isClosed()) {
            if (isBusy()) {
                busyNanos = System.nanoTime();
            }
            if (hasRuns()) {
                lastSpellNanos = System.nanoTime() - withoutRunsNanos;
            } else {
                withoutRunsNanos = System.nanoTime();
            }
            boolean isQuiet = System.nanoTime() - busyNanos
                    >= Math.clamp(lastSpellNanos, LEAST_QUIET.toNanos(), MOST_QUIET.toNanos());
            if (isQuiet) {
                patience.noteQuiet();
            }
            if (!hasWorkers.getAsBoolean()) {
                patience.noteNoWorkers();
            }
            if (isQuiet || (patience.isOver() && canRead())) {
                waveNanos = System.nanoTime();
                return;
            }
            pause();
        }
        throw majority.notLeader();
    }

    /** It ends early if work begins or ends. */
    private void pause() {
        boolean wasBusy = isBusy();
        if (majority.changes().await(LOOK_AGAIN, () -> publisher.isClosed() || isBusy() != wasBusy)) {
            busyNanos = System.nanoTime();
        }
        waveNanos = System.nanoTime();
    }

    private boolean isBusy() {
        return hasRuns() || !canRead();
    }

    private boolean hasRuns() {
        return isAdmitting.getAsBoolean()
                || majority.read(view ->
                        !view.undecided().isEmpty() || !view.unpublished().isEmpty());
    }

    private boolean canRead() {
        return publisher.isInStep() && hasWorkers.getAsBoolean();
    }
}
