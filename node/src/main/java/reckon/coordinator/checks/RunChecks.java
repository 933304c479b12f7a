package reckon.coordinator.checks;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.coordinator.Services;
import reckon.input.catalog.PublishedFile;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.RunCheck;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.night.Night;
import reckon.warehouse.FileVersion;
import reckon.warehouse.LateChecksums;
import reckon.warehouse.Warehouse;

/** Compares published runs with their manifests, and keeps the outcome in the ledger. Safe for any thread; it blocks. */
public final class RunChecks {
    private final Services services;
    private final Warehouse warehouse;
    private final WorkerReads reads;
    private final SharedReads shared = new SharedReads(4, Duration.ofMinutes(5));

    public RunChecks(Services services, WorkerReads reads) {
        this.services = services;
        warehouse = services.warehouse();
        this.reads = reads;
    }

    /**
     * Fails, naming the file, unless each has the size and version that it was written or last checked with. Only a run with
     * other versions, as after a copy, or one that was found damaged, is read.
     */
    public void requireUnchanged(Run run) {
        if (run.hasTables()) {
            var _ = checkedManifestOf(run, false);
        }
    }

    /** Its manifest, if it is visible, after {@link #requireSound} or else {@link #requireUnchanged}. */
    public Optional<Warehouse.Published> checkedManifestOf(Run run, boolean everyByte) {
        if (run.hasTables() && !everyByte) {
            Warehouse.Published published = PublishedFile.manifestOf(warehouse, run.key(), run.id());
            if (needsNoReading(run, published)) {
                return Optional.of(published);
            }
        }
        requireSound(run);
        return warehouse.find(run.key());
    }

    private boolean needsNoReading(Run run, Warehouse.Published published) {
        List<String> versions = versionsOf(published);
        boolean isAsWritten = versions.equals(Lists.map(published.files(), FileVersion::asWritten));
        Optional<RunCheck> last = lastCheckOf(run);
        boolean isAsChecked = last.filter(check -> check.versions().equals(Night.hashOf(versions)))
                .isPresent();
        return (isAsWritten || isAsChecked)
                && last.filter(check -> !check.damage().isEmpty()).isEmpty();
    }

    /** Fails, naming the file, unless the workers find every byte of its tables as it was published. */
    public void requireSound(Run run) {
        if (run.hasTables()) {
            shared.perform(run.id(), headway -> {
                String damage = check(run, headway).damage();
                if (!damage.isEmpty()) {
                    throw new ReckonException(ReckonException.Kind.DATA, damage);
                }
            });
        }
    }

    public boolean areWhole(String key, Claims claims) {
        return damageOf(key, claims, () -> {}).isEmpty();
    }

    /** @param beforeEachWave as in {@link WorkerReads} */
    RunCheck check(Run run, Runnable beforeEachWave) {
        StringBuilder versions = new StringBuilder();
        String damage = damageIn(() -> {
            if (run.hasTables()) {
                Warehouse.Published published = PublishedFile.manifestOf(warehouse, run.key(), run.id());
                versions.append(Night.hashOf(versionsOf(published)));
                List<OutputFile> summed = reads.summed(PublishedFile.allOf(published), beforeEachWave);
                if (LateChecksums.areLacking(published)) {
                    new LateChecksums(warehouse.records()).keep(published, summed);
                }
            }
        });
        String lostClaims = claimsOf(run).stream()
                .map(claims -> damageOf(run.key(), claims, beforeEachWave))
                .filter(cause -> !cause.isEmpty())
                .findFirst()
                .orElse("");
        RunCheck check = new RunCheck(run.id(), System.currentTimeMillis(), versions.toString(), damage, lostClaims);
        services.majority().apply(new Command.Check(check));
        return check;
    }

    private String damageOf(String key, Claims claims, Runnable beforeEachWave) {
        String folder = claims.folder();
        return folder == null
                ? ""
                : damageIn(() -> {
                    var _ = reads.summed(
                            PublishedFile.ofClaims(warehouse.claims(), key, folder, claims.count()), beforeEachWave);
                });
    }

    /** A store that is away, or refuses, is no news of the run. */
    private static String damageIn(Runnable check) {
        try {
            check.run();
            return "";
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA || StoreRefusal.caused(e)) {
                throw e;
            }
            return e.getMessage();
        }
    }

    private List<Claims> claimsOf(Run run) {
        return services.majority().read(view -> view.published().indexes().heldBy(run));
    }

    private List<String> versionsOf(Warehouse.Published published) {
        List<PublishedFile> files = PublishedFile.allOf(published);
        List<Optional<FileVersion>> found = warehouse.versionsOf(published);
        return IntStream.range(0, files.size())
                .mapToObj(i -> files.get(i).requireSize(found.get(i)).version())
                .toList();
    }

    private Optional<RunCheck> lastCheckOf(Run run) {
        return services.majority().read(view -> view.checkOf(run.id()));
    }

    /** What the last check found wrong with the run's tables. */
    public static Optional<String> knownDamageOf(Run run, LedgerView view) {
        return view.checkOf(run.id()).map(RunCheck::damage).filter(damage -> !damage.isEmpty() && run.hasTables());
    }

    /** Likewise with its claims, unless they are forgotten since. */
    public static Stream<String> lostClaimsOf(Run run, LedgerView view) {
        return view.checkOf(run.id()).map(RunCheck::lostClaims).stream()
                .filter(cause -> !cause.isEmpty()
                        && view.published().indexes().heldBy(run).stream()
                                .anyMatch(claims -> claims.folder() != null && cause.contains(claims.folder())));
    }
}
