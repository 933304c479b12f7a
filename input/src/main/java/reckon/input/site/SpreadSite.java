package reckon.input.site;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.facts.StoredSurveys;
import reckon.input.format.FileFormat;
import reckon.input.format.Layout;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.work.Shelf;

/**
 * Has the workers open the files of an input that every node can read, each a share of one listing. The asker only
 * lists, and looks at sizes and times.
 */
public final class SpreadSite implements InputSite {
    /** The cause of a failure that says nothing of the input: no worker has answered. */
    public static final class Silence extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** As many as one site reads at once. */
    private static final int LEAST_SHARE = 32;

    /** So that the faster workers, and those that join later, take their part of a long listing. */
    private static final int LARGEST_SHARE = 512;

    /** Fewer files are opened in a second or two, so that nobody need begin with some of them. */
    private static final int MANY_FILES = 2048;

    /** Scanning a file takes about twelve times as long as opening it, and slows that down. */
    private static final int FIRST_PART = 6;

    private static final int SMALL_SHARES = 8;
    private static final long LEAST_SHARE_BYTES = 32 << 20;
    private static final long USUAL_BYTES_A_SECOND = 100_000_000;
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private final LocalSite local;
    private final Supplier<SortedMap<String, RemoteSite>> find;
    private final LongSupplier clockNanos;
    private Shelf shelf = Shelf.none();
    private IntConsumer room = _ -> {};
    private @Nullable BiConsumer<SurveyRequest, Future<Survey>> onFirstPart;
    private final SequencedSet<RemoteSite> workers = new LinkedHashSet<>();
    private final Set<RemoteSite> laggards = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn = new AtomicInteger();

    public SpreadSite(LocalSite local, SortedMap<String, RemoteSite> workers) {
        this(local, () -> workers);
    }

    /** @param workers is first asked when a file has to be opened, and then again for any that have joined. It gives the same object for the same worker. */
    public SpreadSite(LocalSite local, Supplier<SortedMap<String, RemoteSite>> workers) {
        this(local, workers, System::nanoTime);
    }

    SpreadSite(LocalSite local, Supplier<SortedMap<String, RemoteSite>> workers, LongSupplier clockNanos) {
        this.local = local;
        this.find = workers;
        this.clockNanos = clockNanos;
    }

    /** To be called before the first survey. */
    public SpreadSite remembering(Shelf other) {
        shelf = other;
        return this;
    }

    /** Likewise. */
    public SpreadSite within(IntConsumer other) {
        room = other;
        return this;
    }

    /** Likewise. If many files have no stored survey, it opens a part of them first, and promises that part's survey. */
    public SpreadSite promisingFirstParts(BiConsumer<SurveyRequest, Future<Survey>> other) {
        onFirstPart = other;
        return this;
    }

    @Override
    public void makeRoom(int files) {
        room.accept(files);
    }

    @Override
    public Shelf shelf() {
        return shelf;
    }

    /** All that it has seen. */
    private List<RemoteSite> workers() {
        SortedMap<String, RemoteSite> now = find.get();
        synchronized (workers) {
            workers.addAll(now.values());
            return List.copyOf(workers);
        }
    }

    @Override
    public Survey survey(SurveyRequest request) {
        return listAndSurvey(request, _ -> {});
    }

    @Override
    public Survey survey(SurveyRequest request, Consumer<Survey> onFirst) {
        return listAndSurvey(request, entries -> {
            if (entries.size() > LEAST_SHARE) {
                SurveyRequest first = request.of(List.of(ListedFile.of(entries.getFirst())));
                var _ = Parallel.start("first-file", this::workers)
                        .thenCompose(all -> all.getLast().survey(List.of(first)))
                        .thenAccept(answer -> answer.map(List::getFirst).ifPresent(onFirst));
            }
        });
    }

    private Survey listAndSurvey(SurveyRequest request, Consumer<List<Store.Entry>> onListed) {
        if (request.spec().published()) {
            return joined(spread(
                    dealt(request.published(), sharesFor(request.published().size())),
                    PATIENCE,
                    (worker, share) -> worker.survey(List.of(new SurveyRequest(request.root(), request.spec(), share)))
                            .thenApply(answer -> answer.map(List::getFirst)),
                    SpreadSite::faultsIn));
        }
        List<Unreadable> others = new ArrayList<>();
        Optional<StoredSurveys> stored = shelf.keeps() && StoredSurveys.suit(request.spec())
                ? Optional.of(new StoredSurveys(shelf, request.root(), request.spec()))
                : Optional.empty();
        return Unreadable.unless(
                        "",
                        () -> {
                            List<Store.Entry> entries = local.list(request, others::add, room);
                            onListed.accept(entries);
                            return recallOrDescribe(request, entries, stored);
                        },
                        others::add)
                .orElseGet(() -> new Survey(List.of(), List.of()))
                .after(others);
    }

    private int sharesFor(int files) {
        return Math.max(Math.ceilDiv(files, LARGEST_SHARE), Math.min(workers().size(), files / LEAST_SHARE));
    }

    /** A bucket's footers cost waiting, not work. So they go in small shares, of which workers that are still starting get some. */
    private static int sharesInABucket(SurveyRequest request, List<Store.Entry> entries) {
        return request.spec().format().isColumnar()
                        && !entries.getFirst().version().isEmpty()
                ? Math.min(SMALL_SHARES, entries.size() / LEAST_SHARE)
                : 0;
    }

    /** A few files are opened as quickly as the shelf is. */
    private Survey recallOrDescribe(SurveyRequest request, List<Store.Entry> entries, Optional<StoredSurveys> stored) {
        if (stored.isPresent() && entries.size() > LEAST_SHARE) {
            return stored.get().of(entries, some -> describeUnknown(request, some));
        }
        stored.ifPresent(StoredSurveys::forgo);
        return describe(request, entries);
    }

    private Survey describeUnknown(SurveyRequest request, List<Store.Entry> entries) {
        if (onFirstPart == null || entries.size() < MANY_FILES) {
            return describe(request, entries);
        }
        int cut = entries.size() / FIRST_PART;
        FutureTask<Survey> first = new FutureTask<>(() -> describe(request, entries.subList(0, cut)));
        onFirstPart.accept(request, first);
        first.run();
        return joined(List.of(Parallel.await(first), describe(request, entries.subList(cut, entries.size()))));
    }

    private Survey describe(SurveyRequest request, List<Store.Entry> entries) {
        if (entries.isEmpty()) {
            return local.describe(request, entries);
        }
        return FileFormat.of(request.spec().format())
                .surveyInShares(
                        Lists.map(entries, Store.Entry::path), voters -> inShares(request.withVoters(voters), entries));
    }

    private Survey inShares(SurveyRequest request, List<Store.Entry> entries) {
        return joined(spread(
                dealt(entries, Math.max(sharesFor(entries.size()), sharesInABucket(request, entries))),
                PATIENCE,
                (worker, share) -> worker.survey(List.of(request.of(Lists.map(share, ListedFile::of))))
                        .thenApply(answer -> answer.map(List::getFirst)),
                SpreadSite::faultsIn));
    }

    private static int faultsIn(List<?> share, Survey answer) {
        return answer.unreadable().isEmpty()
                ? 0
                : Math.max(1, share.size() - answer.files().size());
    }

    /** At least one share, each in the files' order. */
    private static <T> List<List<T>> dealt(List<T> files, int count) {
        List<List<T>> shares = new ArrayList<>(List.of(new ArrayList<>()));
        for (int i = 0; i < files.size(); i++) {
            if (i == shares.size() && i < count) {
                shares.add(new ArrayList<>());
            }
            shares.get(i % shares.size()).add(files.get(i));
        }
        return shares;
    }

    /** Each call begins with the workers after those of the one before, and avoids any that has let an earlier one down. */
    private <S, A> List<A> spread(
            List<S> shares,
            Duration patience,
            BiFunction<RemoteSite, S, CompletableFuture<Optional<A>>> ask,
            ToIntBiFunction<S, A> faultsIn) {
        List<RemoteSite> order = new ArrayList<>(workers());
        Collections.rotate(order, -turn.getAndAdd(shares.size()));
        Dealer<S, A> dealer = new Dealer<>(order, laggards, ask, faultsIn, clockNanos);
        List<Optional<A>> answers = dealer.deal(shares, patience, this::workers);
        laggards.addAll(dealer.laggards());
        return Lists.map(
                answers,
                answer -> answer.orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.TRANSIENT,
                        "No worker has answered a request to read the input.",
                        new Silence())));
    }

    private static Survey joined(List<Survey> surveys) {
        List<SurveyedFile> files = new ArrayList<>();
        List<Layout> layouts = new ArrayList<>();
        for (Survey survey : surveys) {
            for (SurveyedFile file : survey.files()) {
                files.add(new SurveyedFile(
                        file.path(),
                        file.bytes(),
                        file.modifiedMillis(),
                        file.fingerprint(),
                        file.rows(),
                        file.pieces(),
                        layouts.size() + file.layout(),
                        file.origin()));
            }
            layouts.addAll(survey.layouts());
        }
        files.sort(Comparator.comparing(SurveyedFile::path));
        return new Survey(
                files,
                layouts,
                surveys.stream()
                        .flatMap(survey -> survey.unreadable().stream())
                        .sorted(Comparator.comparing(Unreadable::path))
                        .toList());
    }

    @Override
    public Store.Level levelOf(String root, SourceSpec spec, String folder) {
        return local.levelOf(root, spec, folder);
    }

    @Override
    public Sample sample(SampleRequest request) {
        return spread(List.of(request), PATIENCE, RemoteSite::sample, (_, _) -> 0)
                .getFirst();
    }

    /** What takes no reading is answered here. */
    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        long bytes = inspection.bytesToRead();
        if (bytes == 0) {
            return local.inspect(inspection);
        }
        List<Inspection> shares = Lists.map(
                dealt(inspection.files(), (int) Math.min(workers().size(), bytes / LEAST_SHARE_BYTES)),
                files -> new Inspection(inspection.root(), files, true));
        return spread(
                        shares,
                        PATIENCE.plusSeconds(bytes / shares.size() / USUAL_BYTES_A_SECOND),
                        RemoteSite::inspect,
                        (share, answer) -> share.files().size()
                                - Lists.filter(answer, file -> file.failure() == null)
                                        .size())
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
