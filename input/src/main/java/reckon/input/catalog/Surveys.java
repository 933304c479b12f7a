package reckon.input.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import reckon.input.Parallel;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Machines;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;

/** The surveys of one run's input, which go on side by side until they are needed. Callers hold the {@link Catalog}'s lock. */
final class Surveys implements AutoCloseable {
    private static final int SURVEYS_AT_ONCE = 4;

    private final Machines machines;
    private final InputSite shared;
    private final Map<SurveyRequest, SortedMap<String, Survey>> surveyed = new HashMap<>();
    private final Map<SurveyRequest, Future<Survey>> begun = new HashMap<>();
    private final Map<SourceSpec, Future<Optional<Survey>>> firstFiles = new ConcurrentHashMap<>();
    private final ExecutorService surveyors = Executors.newFixedThreadPool(
            SURVEYS_AT_ONCE, Thread.ofPlatform().name("survey").daemon().factory());
    private Optional<Future<Map<SurveyRequest, SortedMap<String, Survey>>>> round = Optional.empty();

    Surveys(Machines machines, InputSite shared) {
        this.machines = machines;
        this.shared = shared;
    }

    /** Asks every machine about all of them at once. */
    void beginRound(List<SurveyRequest> requests) {
        finishRound();
        round = Optional.of(surveyors.submit(() -> machines.survey(requests)));
    }

    void begin(SurveyRequest request) {
        CompletableFuture<Optional<Survey>> first = new CompletableFuture<>();
        firstFiles.put(request.spec(), first);
        begun.put(request, surveyors.submit(() -> {
            try {
                return shared.survey(request, one -> first.complete(Optional.of(one)));
            } finally {
                firstFiles.remove(request.spec());
                first.complete(Optional.empty());
            }
        }));
    }

    void finishRound() {
        try {
            round.ifPresent(surveys -> surveyed.putAll(Parallel.await(surveys)));
        } catch (ReckonException e) {
            // Pinning meets it again, and then it is known which source it concerns.
        }
        round = Optional.empty();
    }

    SortedMap<String, Survey> ofMachines(SurveyRequest request) {
        finishRound();
        return surveyed.computeIfAbsent(
                request, _ -> machines.survey(List.of(request)).get(request));
    }

    Survey ofShared(SurveyRequest request) {
        Future<Survey> early = begun.get(request);
        return early == null ? shared.survey(request) : Parallel.await(early);
    }

    Optional<Future<Survey>> begun(SurveyRequest request) {
        return Optional.ofNullable(begun.get(request));
    }

    /** Waits for the first file of a survey that is under way. It needs no lock. */
    Optional<Survey> ofFirstFile(SourceSpec spec) {
        return Optional.ofNullable(firstFiles.get(spec)).flatMap(Parallel::await);
    }

    /** It needs no lock. */
    @Override
    public void close() {
        var _ = surveyors.shutdownNow();
        surveyors.close();
    }
}
