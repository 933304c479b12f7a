package reckon.commit;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import reckon.commit.Later.Done;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.Reply;
import reckon.ledger.SeriesTally;
import reckon.plan.NewSeries;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.Night;

/**
 * Takes one finished execution to its decision. It completes the files, looks for them while the input is recorded, and
 * then commits the run, starts it again or fails it. All the work is done, so it is worth waiting for a store that is away.
 */
final class RunCommit {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    /** A refusal of some requests alone leads to no handover, and must not hold a run for ever. */
    private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(90);
    /** A run whose files keep vanishing fails in this execution, or a later one. */
    private static final int LAST_EXECUTION = 2;

    private record Look(List<OutputFile> missing, long millis) {}

    private final Term term;
    private final Custody custody;
    private final Health health;
    private final Confirmations confirmations;
    private final Steps steps;
    private final Finished finished;
    private final String runId;
    private boolean hasWarned;

    RunCommit(Term term, Custody custody, Health health, Confirmations confirmations, Finished finished) {
        this.term = term;
        this.custody = custody;
        this.health = health;
        this.confirmations = confirmations;
        this.finished = finished;
        steps = new Steps(term);
        runId = finished.run().id();
    }

    Later<Done> perform() {
        return patiently(finished.files())
                .then(this::check)
                .recover(
                        RuntimeException.class,
                        e -> fail(e instanceof ReckonException known ? known.getMessage() : e.toString()));
    }

    private Later<Done> check(List<OutputFile> files) {
        long startMillis = term.now.millis();
        String project = finished.run().profile().project();
        var room = new NewSeries(
                project,
                Project.byShortName(project, term.read(view -> view.committedSeriesIn(project)))
                        .keySet());
        finished.drawn().forEach(part -> room.add(Project.shortName(project, part.series())));
        room.requireRoom();
        SortedMap<String, Long> drawn = SeriesTally.count(finished.drawn());
        Later<List<OutputFile>> looking = confirm(files);
        // The record of the input may have taken long, and then the files are looked for again.
        return patiently(finished.input())
                .then(night -> looking.then(missing -> !missing.isEmpty() || confirmations.has(runId, term.now.millis())
                                ? Later.of(missing)
                                : confirm(files))
                        .then(missing -> {
                            term.effects.note("Run %s: recording its input and looking for its %d files took %d ms"
                                    .formatted(runId, files.size(), term.now.millis() - startMillis));
                            if (!missing.isEmpty()) {
                                return startAgain(missing);
                            }
                            return finished.run().isTrial() ? endTrial(drawn, files) : publish(drawn, files, night);
                        }));
    }

    private Later<Done> publish(SortedMap<String, Long> drawn, List<OutputFile> files, Optional<Night> night) {
        Execution execution = finished.execution();
        return propose(new Command.Publish(
                runId,
                term.number,
                execution.number(),
                execution.series(),
                drawn,
                files,
                finished.summary(),
                night.orElse(null)));
    }

    /** Its tables are laid out first, so that a trial which is called tried has them. It never reaches the logbook. */
    private Later<Done> endTrial(SortedMap<String, Long> drawn, List<OutputFile> files) {
        var request = new Request.ShowTrial(runId, files);
        Later<Optional<String>> shown = term.ask(request)
                .map(Optional::of)
                .recover(
                        ReckonException.class,
                        _ -> confirm(files)
                                .then(missing -> missing.isEmpty()
                                        ? patiently(request).map(Optional::of)
                                        : startAgain(missing).map(_ -> Optional.<String>empty())));
        return shown.then(output -> Later.onlyIf(
                output.isPresent(),
                () -> propose(new Command.EndTrial(
                        runId,
                        term.number,
                        finished.execution().number(),
                        drawn,
                        finished.summary(),
                        output.orElseThrow(),
                        term.now.epochMillis()))));
    }

    private Later<Done> propose(Command.Step decision) {
        long deadlineMillis =
                finished.run().state().isCommitted() ? 0 : finished.run().deadlineMillis();
        return steps.insist(decision, deadlineMillis)
                .then(reply -> reply instanceof Reply.Refused refused ? fail(refused.message()) : Later.done());
    }

    private Later<Done> startAgain(List<OutputFile> missing) {
        int execution = finished.execution().number();
        if (finished.execution().restarts() - finished.revisions() >= LAST_EXECUTION) {
            return fail(LostFiles.describe(missing) + ". Check that every worker writes to the cluster's warehouse.");
        }
        term.effects.warn("Run %s starts again: %s".formatted(runId, LostFiles.describe(missing)), null);
        return steps.insist(new Command.Restart(runId, term.number, execution)).ignored();
    }

    /** What befalls one execution says nothing of a later one. */
    private Later<Done> fail(String error) {
        return Later.onlyIf(
                isCurrent(), () -> steps.fail(runId, finished.execution().number(), error, finished.summary()));
    }

    private boolean isCurrent() {
        return term.read(view -> view.execution(runId))
                .filter(execution -> execution.number() == finished.execution().number())
                .isPresent();
    }

    /** It never ends once the execution has. */
    private <T> Later<T> untilDone(Duration pause, Supplier<Later<Optional<T>>> attempt) {
        return Later.until(() -> isCurrent()
                ? attempt.get()
                        .then(result -> Later.onlyIf(result.isEmpty(), () -> term.after(pause))
                                .map(_ -> result))
                : new Later<>());
    }

    /** Gives the files that are not really there, once the warehouse has answered and is this ledger's. */
    private Later<List<OutputFile>> confirm(List<OutputFile> files) {
        long giveUpMillis = term.millisIn(LONGEST_OUTAGE);
        return untilDone(
                        BETWEEN_LOOKS,
                        () -> look(files)
                                .recover(
                                        ReckonException.class,
                                        e -> bearWith(e, giveUpMillis).map(_ -> Optional.empty()))
                                .recover(NoMajority.class, _ -> Later.of(Optional.empty())))
                .map(missing -> {
                    if (missing.isEmpty()) {
                        confirmations.add(runId, files, term.now.millis());
                    }
                    return missing;
                });
    }

    /** The files are looked for beside the warehouse itself. That answer counts only if it is good and still fresh. */
    private Later<Optional<List<OutputFile>>> look(List<OutputFile> files) {
        var request = new Request.MissingFiles(runId, files);
        Later<Look> beside = term.ask(request).map(missing -> new Look(missing, term.now.millis()));
        return custody.verifyWithPlaces().then(isInStep -> {
            if (!isInStep) {
                return Later.of(Optional.empty());
            }
            return beside.then(first ->
                    first.missing().isEmpty() && term.now.millis() - first.millis() < Confirmations.FRESH_MILLIS / 4
                            ? Later.of(Optional.of(first.missing()))
                            : term.ask(request).map(Optional::of));
        });
    }

    private Later<Done> bearWith(ReckonException failure, long giveUpMillis) {
        if (failure.kind() != Kind.DATA) {
            return health.failed(failure);
        }
        Later<Boolean> isFinal = !StoreRefusal.caused(failure)
                ? Later.of(true)
                : term.isPast(giveUpMillis) ? health.takesWrites() : Later.of(false);
        return isFinal.then(ends -> ends ? Later.failed(failure) : health.failed(failure));
    }

    private <T> Later<T> patiently(Request<T> request) {
        long giveUpMillis = term.millisIn(LONGEST_OUTAGE);
        return untilDone(
                Steps.RETRY,
                () -> term.ask(request)
                        .map(Optional::of)
                        .recover(
                                ReckonException.class,
                                e -> mayPass(e).map(passes -> {
                                    boolean isHeld = e.kind() == Kind.THROTTLED
                                            || health.problem().isPresent();
                                    if (!passes || (!isHeld && term.isPast(giveUpMillis))) {
                                        throw e;
                                    }
                                    if (!hasWarned) {
                                        hasWarned = true;
                                        term.effects.warn("A commit waits: " + e.getMessage(), null);
                                    }
                                    return Optional.empty();
                                })));
    }

    /** If the warehouse turns this machine away, the leadership goes to a coordinator that may do better. */
    private Later<Boolean> mayPass(ReckonException failure) {
        return failure.kind() == Kind.DISK_FULL
                ? Later.of(false)
                : health.takesWrites()
                        .map(takes -> !takes
                                || StoreRefusal.caused(failure)
                                || failure.kind().isTransient());
    }
}
