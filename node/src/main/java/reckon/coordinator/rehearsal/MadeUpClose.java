package reckon.coordinator.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Billing;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.catalog.Catalog;
import reckon.input.site.InputSite;
import reckon.input.site.LocalSite;
import reckon.input.site.SpreadSite;
import reckon.input.store.BucketStore;
import reckon.input.stored.MadeUpRows;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.planner.PlanOptions;
import reckon.planner.driver.Rewriter;
import reckon.s3.MadeUpBucket;
import reckon.s3.S3Store;
import reckon.sample.MadeUpJob;
import reckon.warehouse.Warehouse;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * Admits a prepared night of many files in a bucket, all made up, so that the loops over files are compiled before a real close
 * or take-over needs them. Nothing leaves the process. See journal/serial-parts.md.
 */
public final class MadeUpClose {
    private static final String INPUT = "s3://made-up/night";
    private static final int FILES = 20_000;
    private static final int ROUNDS = 6;
    private static final int FILES_A_SENDER = 96;
    private static final int FILES_A_LATE_ONE = 100;
    private static final int ROWS = 20_000;
    private static final PlanOptions.Cluster CLUSTER = new PlanOptions.Cluster(16, 16, 128, 1 << 30);

    /** The compiler catches up meanwhile. */
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Shelf shelf = new MemoryShelves().shelf(Scope.of("", "UTC"));
    private final PipelineRequest request =
            ApiJson.MAPPER.convertValue(Map.of("sql", MadeUpJob.sql(), "input", INPUT), PipelineRequest.class);
    private final NavigableMap<String, String> versions = new ConcurrentSkipListMap<>();
    private final Path folder;

    private MadeUpClose(Path folder) {
        this.folder = folder;
    }

    /** @param busy whether there is real work. No round begins meanwhile. */
    public static void rehearse(Path folder, BooleanSupplier busy) throws IOException {
        awaitLull(busy);
        rehearse(folder, FILES, ROUNDS, _ -> awaitLull(busy));
    }

    private static void awaitLull(BooleanSupplier busy) {
        do {
            LockSupport.parkNanos(PAUSE.toNanos());
        } while (busy.getAsBoolean());
    }

    static void rehearse(Path folder, int files, int rounds, Consumer<Billing> afterRound) throws IOException {
        MadeUpJob.write(folder, 1, ROWS, 1);
        var close = new MadeUpClose(folder);
        close.upload("owners.parquet", 0);
        close.upload("cells.parquet", 0);
        try (var bucket = new MadeUpBucket(close.versions);
                LocalSite models = LocalSite.ofMadeUpFiles()) {
            S3Store store = bucket.store();
            var worker = new MadeUpWorker(models, folder.toString());
            try (var listing = new LocalSite((root, _) -> new BucketStore(store, root, false))) {
                for (int round = 0; round < rounds; round++) {
                    close.uploadItems(files, round);
                    InputSite site =
                            new SpreadSite(listing, new TreeMap<>(Map.of("made-up", worker))).remembering(close.shelf);
                    afterRound.accept(close.admit(site, round == 0));
                }
            }
        }
    }

    /** All of them at first, and then the late ones. */
    private void uploadItems(int files, int round) {
        for (int file = 0; file < files; file += round == 0 ? 1 : FILES_A_LATE_ONE) {
            upload(
                    String.format(
                            Locale.ROOT,
                            "%s-%03d-%03d.parquet",
                            MadeUpJob.LARGEST,
                            file / FILES_A_SENDER,
                            file % FILES_A_SENDER),
                    round);
        }
    }

    private void upload(String path, int round) {
        versions.put("night/" + path, DigestUtils.sha256Hex(path + round).substring(0, 32));
    }

    private Billing admit(InputSite site, boolean prepares) {
        return Rehearsal.encode(Planning.with(
                request,
                Instant.now(),
                Catalog.shared(site, INPUT, folder.toString()),
                site,
                PublishedView.of(Warehouse.open(folder.toString()), null),
                CLUSTER,
                planning -> {
                    Pipeline bound = Rewriter.withStableScans(planning.pipeline());
                    Pipeline shelved = bound.withSources(Lists.map(bound.sources(), each -> shelved(each, prepares)));
                    return new Billing(request, new Planning(shelved, planning.statistics(), planning.options()));
                }));
    }

    private Source shelved(Source source, boolean prepares) {
        if (source.stable() == null) {
            return source;
        }
        if (prepares) {
            MadeUpRows.store(shelf, INPUT, source);
        }
        return source.withHints(StoredFiles.find(shelf, INPUT, source).hints());
    }
}
