package reckon.input.site;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Lists;
import reckon.s3.S3Address;

/**
 * Has the workers read the footers and heads of a bucket's files, each a share of one listing. A share whose worker
 * fails or is late is read here, so no file is left out, and an error is the same as without workers.
 */
public final class SpreadSite implements InputSite {
    private static final Logger LOG = LoggerFactory.getLogger(SpreadSite.class);

    /** As many as one site reads at once. */
    private static final int LEAST_SHARE = 32;

    private static final long LEAST_SHARE_BYTES = 32 << 20;
    private static final Duration LEAST_GRACE = Duration.ofSeconds(1);

    private final LocalSite local;
    private final SortedMap<String, RemoteSite> workers;

    public SpreadSite(LocalSite local, SortedMap<String, RemoteSite> workers) {
        this.local = local;
        this.workers = workers;
    }

    @Override
    public Survey survey(SurveyRequest request) {
        if (!S3Address.matches(request.root()) || request.spec().published()) {
            return local.survey(request);
        }
        List<Unreadable> foreign = new ArrayList<>();
        return survey(request, local.list(request, foreign::add)).after(foreign);
    }

    private Survey survey(SurveyRequest request, List<ListedObject> objects) {
        Map<String, List<ListedObject>> shares = dealt(objects, objects.size() / LEAST_SHARE);
        int helpers = shares.size();
        if (helpers < 2) {
            return local.survey(request.of(objects));
        }
        List<Survey> surveys = ask(
                shares, (worker, share) -> worker.survey(List.of(request.of(share))), (_, answer) -> isWhole(answer));
        if (!shares.isEmpty()) {
            LOG.info("{} of {} workers did not survey their share of {}", shares.size(), helpers, request.root());
            surveys.add(local.survey(request.of(shares.values().stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparing(ListedObject::path))
                    .toList())));
        }
        return joined(surveys);
    }

    private <T> Map<String, List<T>> dealt(List<T> files, long mostWorkers) {
        List<String> helpers = workers.keySet().stream().limit(mostWorkers).toList();
        Map<String, List<T>> shares = new HashMap<>();
        for (int i = 0; i < files.size() && !helpers.isEmpty(); i++) {
            shares.computeIfAbsent(helpers.get(i % helpers.size()), _ -> new ArrayList<>())
                    .add(files.get(i));
        }
        return shares;
    }

    /** Takes away the shares that are answered. Once half have replied, the others get twice as long again. */
    private <S, A> List<A> ask(
            Map<String, S> shares,
            BiFunction<RemoteSite, S, CompletableFuture<Optional<List<A>>>> request,
            BiPredicate<S, List<A>> isWhole) {
        Replies<List<A>> replies = new Replies<>();
        shares.forEach((worker, share) ->
                replies.expect(worker, request.apply(Objects.requireNonNull(workers.get(worker)), share)));
        int half = shares.size() / 2;
        List<A> answers = new ArrayList<>();
        long startNanos = System.nanoTime();
        long limitNanos = Long.MAX_VALUE;
        for (long elapsed = 0; replies.outstanding() > 0 && elapsed < limitNanos; ) {
            replies.next(limitNanos - elapsed)
                    .filter(reply -> !reply.call().isCompletedExceptionally())
                    .ifPresent(reply -> reply.answer()
                            .filter(answer -> isWhole.test(Objects.requireNonNull(shares.get(reply.machine())), answer))
                            .ifPresent(answer -> {
                                answers.addAll(answer);
                                shares.remove(reply.machine());
                            }));
            elapsed = System.nanoTime() - startNanos;
            if (replies.outstanding() <= half) {
                limitNanos = Math.min(limitNanos, elapsed + Math.max(2 * elapsed, LEAST_GRACE.toNanos()));
            }
        }
        return answers;
    }

    /** What a worker could not read may be that worker's fault. */
    private static boolean isWhole(List<Survey> answer) {
        return answer.stream().allMatch(survey -> survey.unreadable().isEmpty());
    }

    /** The order of the answers must not show. */
    private static Survey joined(List<Survey> surveys) {
        surveys.sort(Comparator.comparing(survey ->
                survey.files().isEmpty() ? "" : survey.files().getFirst().path()));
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
    public Sample sample(SampleRequest request) {
        return local.sample(request);
    }

    /** Listed checksums take a reading of every byte, so the workers share that too, in a folder as in a bucket. */
    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        Map<String, List<Inspection.Wanted>> shares =
                dealt(inspection.files(), inspection.bytesToRead() / LEAST_SHARE_BYTES);
        if (shares.size() < 2 || inspection.files().stream().anyMatch(file -> file.digest() == null)) {
            return local.inspect(inspection);
        }
        List<Inspection.Found> found = ask(
                shares,
                (worker, share) -> worker.inspect(new Inspection(inspection.root(), share, true)),
                (share, answer) ->
                        answer.size() == share.size() && answer.stream().allMatch(file -> file.failure() == null));
        List<Inspection.Wanted> rest =
                shares.values().stream().flatMap(List::stream).toList();
        return Lists.join(found, local.inspect(new Inspection(inspection.root(), rest, true)));
    }
}
