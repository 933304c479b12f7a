package reckon.coordinator.checks;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.coordinator.member.Majority;
import reckon.input.pin.PublishedFile;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.RunCheck;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.warehouse.FileVersion;
import reckon.warehouse.LateChecksums;
import reckon.warehouse.Logbook;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;

/** Compares published runs with their manifests, and keeps the outcome in the ledger. Safe for any thread; it blocks. */
public final class RunChecks {
    public interface ServedCopies {
        /** Makes each copy of the run's files again that is not sound. */
        void check(String runId, String key, Predicate<List<PublishedFile>> areSound);
    }

    private final Majority majority;
    private final Warehouse warehouse;
    private final String warehouseAddress;
    private final ServedCopies served;
    private final WorkerReads reads;
    private final SharedReads shared = new SharedReads(4, Duration.ofMinutes(5));

    public RunChecks(
            Majority majority, Warehouse warehouse, String warehouseAddress, ServedCopies served, WorkerReads reads) {
        this.majority = majority;
        this.warehouse = warehouse;
        this.warehouseAddress = warehouseAddress;
        this.served = served;
        this.reads = reads;
    }

    /** Fails, naming the file, unless every byte of its tables is as it was published. */
    public void requireUnchanged(Run run) {
        if (run.hasTables()) {
            shared.perform(run.id(), headway -> {
                String damage = damageOfTables(run, files -> summedAnyhow(files, headway));
                note(run, damage);
                if (!damage.isEmpty()) {
                    throw new ReckonException(ReckonException.Kind.DATA, damage);
                }
            });
        }
    }

    /** Likewise for a trial, which the leader reads, since it lies outside the warehouse. The ledger keeps no outcome. */
    public void requireUnchanged(Run trial, TrialOutput.Found found) {
        List<PublishedFile> files =
                Lists.map(found.files(), file -> new PublishedFile(trial.key(), file.location(), file));
        shared.perform(trial.id(), headway -> {
            if (!damageIn(() -> WorkerReads.onThisNode(found.location(), files, headway))
                    .isEmpty()) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "A file of trial '%s' is missing from %s, or has changed. Run the trial again."
                                .formatted(trial.key(), found.location()));
            }
        });
    }

    /** Whoever waits for a run must get it while no worker can read it. */
    private List<OutputFile> summedAnyhow(List<PublishedFile> files, Runnable headway) {
        return reads.isAnyoneUp().getAsBoolean()
                ? summed(files, headway, _ -> true)
                : WorkerReads.onThisNode(warehouseAddress, files, headway);
    }

    /** @param isDoubted the workers' failures after which the leader reads, as they may lack the mount */
    private List<OutputFile> summed(List<PublishedFile> files, Runnable headway, Predicate<ReckonException> isDoubted) {
        try {
            return reads.summed(files, headway);
        } catch (ReckonException e) {
            if (!isDoubted.test(e)) {
                throw e;
            }
            return WorkerReads.onThisNode(warehouseAddress, files, headway);
        }
    }

    /** The time stays that of the last check which read the claims too. */
    private void note(Run run, String damage) {
        RunCheck last = lastCheckOf(run).orElse(new RunCheck(run.id(), 0, "", "", null));
        if (!last.damage().equals(damage)) {
            majority.apply(new Command.Check(
                    new RunCheck(run.id(), last.atMillis(), damage, last.lostClaims(), last.lostFolder())));
        }
    }

    /** The versions of the files that the run's manifest names, which takes no read of them. None if it cannot be read. */
    List<Optional<FileVersion>> versionsOf(Run run) {
        try {
            return warehouse.find(run.key()).map(warehouse::versionsOf).orElse(List.of());
        } catch (ReckonException unreadable) {
            return List.of();
        }
    }

    public boolean areWhole(String key, Claims claims) {
        return damageOf(key, claims, () -> {}).isEmpty();
    }

    /** @param beforeEachWave as in {@link WorkerReads} */
    RunCheck check(Run run, Runnable beforeEachWave) {
        String damage = damageOfTables(run, files -> summed(files, beforeEachWave, RunChecks::isDamage));
        String lostClaims = "";
        String lostFolder = null;
        for (Claims claims : claimsOf(run)) {
            lostClaims = damageOf(run.key(), claims, beforeEachWave);
            if (!lostClaims.isEmpty()) {
                lostFolder = claims.folder();
                break;
            }
        }
        RunCheck check = new RunCheck(run.id(), System.currentTimeMillis(), damage, lostClaims, lostFolder);
        majority.apply(new Command.Check(check));
        return check;
    }

    /** The copies that namespaces serve are read too. Their damage is mended, and so is none of the run's. */
    private String damageOfTables(Run run, Function<List<PublishedFile>, List<OutputFile>> read) {
        String damage = damageOfOriginals(run, read);
        if (damage.isEmpty() && run.hasTables()) {
            served.check(
                    run.id(),
                    run.key(),
                    copies -> damageIn(() -> {
                                var _ = read.apply(copies);
                            })
                            .isEmpty());
        }
        return damage;
    }

    private String damageOfOriginals(Run run, Function<List<PublishedFile>, List<OutputFile>> read) {
        return damageIn(() -> {
            if (run.hasTables()) {
                Warehouse.Published published = PublishedFile.manifestOf(warehouse, run.key(), run.id());
                List<PublishedFile> files = PublishedFile.allOf(published);
                List<Optional<FileVersion>> listed = warehouse.versionsOf(published);
                IntStream.range(0, files.size()).forEach(i -> files.get(i).requireSize(listed.get(i)));
                List<OutputFile> summed = read.apply(files);
                if (LateChecksums.areLacking(published)) {
                    new LateChecksums(warehouse.records()).keep(published, summed);
                }
            }
        });
    }

    private String damageOf(String key, Claims claims, Runnable beforeEachWave) {
        String folder = claims.folder();
        return folder == null
                ? ""
                : damageIn(() -> {
                    var _ = summed(
                            PublishedFile.ofClaims(warehouse.claims(), key, folder, claims.count()),
                            beforeEachWave,
                            RunChecks::isDamage);
                });
    }

    /** A store that is away, or refuses, is no news of the run. */
    private static boolean isDamage(ReckonException failure) {
        return failure.kind() == ReckonException.Kind.DATA && !StoreRefusal.caused(failure);
    }

    private String damageIn(Runnable check) {
        try {
            check.run();
            return "";
        } catch (ReckonException e) {
            if (!isDamage(e)) {
                throw e;
            }
            if (!new Logbook(warehouse).isThere()) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "The warehouse %s is empty or not mounted.".formatted(warehouseAddress),
                        e);
            }
            return e.getMessage();
        }
    }

    private List<Claims> claimsOf(Run run) {
        return majority.read(view -> view.publishedBeside(run).indexes().heldBy(run));
    }

    private Optional<RunCheck> lastCheckOf(Run run) {
        return majority.read(view -> view.checkOf(run.id()));
    }

    /** What the last check found wrong with the run's tables. */
    public static Optional<String> knownDamageOf(Run run, LedgerView view) {
        return view.checkOf(run.id()).map(RunCheck::damage).filter(damage -> !damage.isEmpty() && run.hasTables());
    }

    /** Likewise with its claims, unless they are forgotten since. */
    public static Stream<String> lostClaimsOf(Run run, LedgerView view) {
        return view.checkOf(run.id()).stream()
                .filter(check ->
                        view.publishedBeside(run).indexes().heldBy(run).stream().anyMatch(check::foundLost))
                .map(RunCheck::lostClaims);
    }
}
