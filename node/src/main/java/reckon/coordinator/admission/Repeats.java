package reckon.coordinator.admission;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.EarlierInput;
import reckon.coordinator.planning.Readings;
import reckon.coordinator.planning.StrayCorrections;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.InputVersions;
import reckon.iceberg.catalog.Definitions;
import reckon.input.delivery.PinnedCopies;
import reckon.ledger.Execution;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Replacements;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;
import reckon.s3.S3Address;
import reckon.sql.script.Script;
import reckon.warehouse.Warehouse;

/** Compares a submission's files with those of its key's run. Its methods block. */
record Repeats(Majority majority, Warehouse warehouse, InputVersions versions, Billing billing) {
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

    RunProfile profileOf(Submission submission) {
        PublishedRuns published =
                majority.read(view -> view.published(submission.request().project()));
        RunProfile profile = billing.profile(published
                        .find(submission.key())
                        .filter(run -> run.profile().night() == null)
                        .map(_ -> RunDigest.ofFirstRelease(billing, versions.input()))
                        .orElse(""))
                .warningIn(Script.namedChecks(billing.request().sql(), true));
        requireTablesOfFormer(profile, published);
        String key = submission.keyAmong(published);
        if (profile.replaces() != null && key != null && published.find(key).isEmpty()) {
            new StrayCorrections(published).requireInPlace(key, profile, readersIn(published));
        }
        return profile.with(Readings.of(billing.pipeline(), published));
    }

    private List<List<PublishedPath>> readersIn(PublishedRuns published) {
        Stream<List<PublishedPath>> pipelines = published.all().stream()
                .filter(published::stands)
                .map(run -> run.profile().reads())
                .distinct()
                .map(globs -> Lists.map(globs, published::pathOf));
        return Stream.concat(
                        pipelines,
                        new Definitions(warehouse)
                                .paths().stream()
                                        .filter(path -> majority.read(view -> view.ownerOf(path.text()))
                                                .equals(published.project()))
                                        .map(List::of))
                .toList();
    }

    /** The ledger does not know the tables of a run of stored format 1, but its manifest does. */
    private void requireTablesOfFormer(RunProfile profile, PublishedRuns published) {
        published.lineFrom(profile.replaces()).stream()
                .limit(1)
                .filter(run -> !run.profile().recorded()
                        && published.replacementOf(run.key()).isEmpty())
                .flatMap(run -> warehouse.find(run.key()).stream())
                .filter(found -> !found.files().isEmpty())
                .flatMap(found -> Replacements.unlessTablesFit(
                        found.receipt().key(),
                        found.files().stream().map(OutputFile::table).distinct().toList(),
                        profile)
                        .stream())
                .findFirst()
                .ifPresent(refused -> {
                    throw Majority.asMistake(refused);
                });
    }

    /** The ledger would refuse it too, but it compares digests, and cannot name a file. */
    void refuseOtherFiles(Submission submission, RunProfile asked) {
        majority.read(view -> view.unfailedRun(submission.key()))
                .filter(run -> run.retention() == Retention.KEPT && differsOnlyInItsDigest(run.profile(), asked))
                .flatMap(run -> inputOf(run)
                        .flatMap(first -> OtherFiles.between(first, billing.files()))
                        .filter(_ -> new SameRequest(majority, warehouse.records()).repeatsItsRun(submission)))
                .ifPresent(difference -> {
                    throw Majority.asMistake(Refused.otherInput(submission.key(), difference, asked));
                });
    }

    private static boolean differsOnlyInItsDigest(RunProfile first, RunProfile asked) {
        Night then = first.night();
        Night now = asked.night();
        return then != null
                && now != null
                && then.timeZone().equals(now.timeZone())
                && !then.request().equals(now.request())
                && (asked.replaces() == null || asked.replaces().equals(first.replaces()));
    }

    private Optional<InputRecord> inputOf(Run run) {
        return run.state().isCommitted()
                ? EarlierInput.ifKept(versions.records(), run)
                : majority.read(view -> view.execution(run.id()))
                        .map(Execution::plan)
                        .filter(AdmittedPlan::isOfThisRelease)
                        .map(bytes -> InputRecord.of(
                                "", AdmittedPlan.decode(bytes).stages().sources(), List.of()));
    }

    /**
     * The run that the submission's key already has, unless the input has changed since.
     *
     * @param deposed whether this term has ended
     */
    Run attach(Run found, String digest, BooleanSupplier deposed) {
        Run run = found;
        boolean alike = run.digest().equals(digest);
        Optional<AdmittedPlan> open = openPlanOf(run);
        // An ETag is no digest of the bytes. A folder's fingerprint is one of some of them.
        if (!alike
                && open.filter(plan -> isInFolders(plan.request().root())
                                && isInFolders(versions.input().root()))
                        .isPresent()) {
            throw Majority.asMistake(Refused.keyTaken(run.key(), run.profile()));
        }
        boolean untouched = alike
                && open.filter(plan -> PinnedCopies.haveEqualStamps(
                                plan.stages().sources(), billing.stages().sources()))
                        .isPresent();
        // Otherwise only the bytes that the run has read can tell, and it has their hashes once it has ended.
        while (run.state().isUndecided() && !untouched) {
            if (deposed.getAsBoolean()) {
                throw majority.notLeader();
            }
            majority.changes().await(LOOK_AGAIN, () -> !latest(found).state().isUndecided());
            run = latest(found);
        }
        if (run.state().isCommitted() && run.profile().night() == null) {
            requireUntouchedSince(run);
            requireNoUseOfZone(run);
        } else if (run.state().isCommitted()) {
            requireSameFiles(run);
        }
        return run;
    }

    private void requireSameFiles(Run run) {
        versions.differenceFrom(run, billing.files()).ifPresent(file -> {
            throw Majority.asMistake(
                    file.isCertain()
                            ? Refused.otherInput(run.key(), OtherFiles.changed(file.path()), run.profile())
                            : new Refused(
                                    Reason.KEY_TAKEN,
                                    ("Key '%1$s' already has a run, and %2$s cannot be compared with the object that it read. The parts that"
                                                    + " the run used are equal, but the object's ETag does not show that the others are."
                                                    + " `reckon output '%1$s'` gives its result, which this input would give too.")
                                            .formatted(run.key(), file.path())));
        });
    }

    /** A run of stored format 1 kept no hash of what it read, so only the times of its files can tell. */
    private void requireUntouchedSince(Run run) {
        input().flatMap(source -> PinnedCopies.largeAndWrittenAfter(source, run.admittedAtMillis()).stream())
                .findFirst()
                .ifPresent(path -> {
                    throw Majority.asMistake(new Refused(
                            Reason.KEY_TAKEN,
                            ("Key '%1$s' already has a run, and %2$s was written after it. Its release kept no hash that"
                                            + " would show the content to be the same. `reckon output '%1$s'` gives its"
                                            + " result. %3$s")
                                    .formatted(run.key(), path, Refused.waysOn(run.key(), billing.profile("")))));
                });
    }

    /** Nor did it keep its time zone. */
    private void requireNoUseOfZone(Run run) {
        if (ZoneUse.isPossibleIn(billing.pipeline(), billing.request())) {
            throw Majority.asMistake(new Refused(
                    Reason.KEY_TAKEN,
                    ("Key '%1$s' already has a run. Its release did not record the time zone, on which this pipeline may depend,"
                                    + " so the request cannot be compared with it. `reckon output '%1$s'` gives its result.")
                            .formatted(run.key())));
        }
    }

    private Stream<Source> input() {
        return billing.stages().sources().stream()
                .filter(source -> !source.spec().published());
    }

    private Run latest(Run run) {
        return majority.read(view -> view.runById(run.id())).orElseThrow(() -> majority.notLeader());
    }

    private Optional<AdmittedPlan> openPlanOf(Run run) {
        return majority.read(view -> view.execution(run.id()))
                .filter(_ -> run.state().isUndecided())
                .map(execution -> AdmittedPlan.decode(execution.plan()));
    }

    private static boolean isInFolders(String root) {
        Mounts mounts = Mounts.of(root);
        return mounts.names().stream().map(mounts::placeOf).noneMatch(S3Address::matches);
    }
}
