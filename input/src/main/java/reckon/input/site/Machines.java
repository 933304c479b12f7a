package reckon.input.site;

import static java.util.stream.Collectors.toSet;
import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Glob;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/**
 * The machines on whose disks one run's input lies. A machine that misses a survey holds nothing for this run, like a
 * dead one: it is not asked again, and its copies are never read. Surveys are for one thread at a time.
 */
public final class Machines {
    private static final Logger LOG = LoggerFactory.getLogger(Machines.class);

    /** Leaving a machine out costs its files a copy, so one that is paused only briefly should make it. */
    private static final Duration LEAST_GRACE = Duration.ofSeconds(2);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);
    private static final int MACHINES_PER_STRAGGLER = 20;
    private static final Duration HEDGE_AFTER = Duration.ofMillis(500);

    private final SortedMap<String, RemoteSite> sites;
    private final int expectedFiles;
    private final IntConsumer room;
    private final Set<String> silent = new HashSet<>();
    private final Set<String> knownPaths = new HashSet<>();

    private String account = "";
    private @Nullable Map<String, Set<String>> pinnedCopies;

    public Machines(SortedMap<String, RemoteSite> sites, int expectedFiles, IntConsumer room) {
        this.room = room;
        this.sites = new TreeMap<>(sites);
        this.expectedFiles = expectedFiles;
    }

    /** @param paths by machine, the only ones that it is asked about */
    public void keepToCopies(Map<String, Set<String>> paths) {
        pinnedCopies = paths;
    }

    private SurveyRequest of(String machine, SurveyRequest request) {
        return pinnedCopies == null
                ? request
                : request.keptTo(pinnedCopies.getOrDefault(machine, Set.of()).stream()
                        .filter(request::wants)
                        .collect(toSet()));
    }

    public String account() {
        return account;
    }

    public int count() {
        return sites.size();
    }

    /** For each request, the surveys by machine. Of several failures, the first machine's is thrown. */
    public Map<SurveyRequest, SortedMap<String, Survey>> survey(List<SurveyRequest> requests) {
        Round round = new Round(requests);
        round.await();
        Map<SurveyRequest, SortedMap<String, Survey>> surveys = new HashMap<>();
        requests.forEach(request -> surveys.put(request, new TreeMap<>()));
        silent.addAll(round.unheard);
        round.heard.forEach((machine, reply) -> {
            List<Survey> answer = reply.answer().orElseThrow();
            for (int i = 0; i < requests.size(); i++) {
                Objects.requireNonNull(surveys.get(requests.get(i))).put(machine, answer.get(i));
            }
        });
        if (!silent.isEmpty() && !knownPaths.isEmpty()) {
            requests.forEach(request -> requireKnownFiles(request, Objects.requireNonNull(surveys.get(request))));
        }
        knownPaths.addAll(round.paths);
        return surveys;
    }

    /** The count of files would not miss one that an earlier source has too. */
    private void requireKnownFiles(SurveyRequest request, SortedMap<String, Survey> surveys) {
        List<Glob> globs = Glob.allOf(request.spec());
        Set<String> found = surveys.values().stream()
                .flatMap(survey -> survey.files().stream())
                .map(SurveyedFile::path)
                .collect(toSet());
        Optional<String> lost = knownPaths.stream()
                .filter(path -> !found.contains(path)
                        && request.wants(path)
                        && globs.stream().anyMatch(glob -> glob.matches(path)))
                .min(String::compareTo);
        if (lost.isPresent()) {
            throw new ReckonException(
                    TRANSIENT,
                    "No machine with " + lost.get() + " answers any more.",
                    new NoSuchFileException(lost.get()));
        }
    }

    /**
     * Every copy gives the same sample, so the next holder is asked as soon as one fails or is slow.
     *
     * @param turn spreads the samples of one file over its holders
     */
    public Sample sample(SampleRequest request, int turn) {
        List<String> holders = request.pin().file().holders();
        Replies<Sample> replies = new Replies<>();
        List<ReckonException> failures = new ArrayList<>();
        for (int asked = 0; asked < holders.size() || replies.outstanding() > 0; ) {
            if (asked < holders.size()) {
                String holder = holders.get((turn + asked++) % holders.size());
                replies.expect(holder, Objects.requireNonNull(sites.get(holder)).sample(request));
            }
            try {
                Optional<Sample> sample = replies.next(HEDGE_AFTER.toNanos()).flatMap(Replies.Reply::answer);
                if (sample.isPresent()) {
                    return sample.get();
                }
            } catch (ReckonException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                failures.add(e);
            }
        }
        throw failures.isEmpty()
                ? new ReckonException(
                        TRANSIENT,
                        "No machine with " + request.pin().file().path() + " answers; it is on "
                                + String.join(", ", holders) + ".",
                        new NoSuchFileException(request.pin().file().path()))
                : failures.getFirst();
    }

    /** One message to every machine, and the wait for the answers. */
    private final class Round {
        final SortedMap<String, Replies.Reply<List<Survey>>> heard = new TreeMap<>();
        final SortedSet<String> unheard = new TreeSet<>();
        final Set<String> paths = new HashSet<>();

        private final Replies<List<Survey>> replies = new Replies<>();
        private final SortedMap<String, RemoteSite> awaited = new TreeMap<>();
        private final List<Long> answerMillis = new ArrayList<>();
        private final long startNanos = System.nanoTime();
        private long limitNanos = Long.MAX_VALUE;
        private String slowest = "";

        Round(List<SurveyRequest> requests) {
            sites.forEach((machine, site) -> {
                if (!silent.contains(machine)) {
                    unheard.add(machine);
                    awaited.put(machine, site);
                    replies.expect(machine, site.survey(Lists.map(requests, request -> of(machine, request))));
                }
            });
        }

        /**
         * Once every file is found and few machines are left, those get as long again as the others took. One that still
         * sends heartbeats is waited for beyond that, since its copy may be the one that differs.
         */
        void await() {
            int stragglers = Math.max(1, sites.size() / MACHINES_PER_STRAGGLER);
            while (replies.outstanding() > 0 && (elapsedNanos() < limitNanos || awaitsLiveMachine())) {
                replies.next(Math.max(limitNanos - elapsedNanos(), LOOK_AGAIN.toNanos()))
                        .ifPresent(this::take);
                if (paths.size() >= expectedFiles && replies.outstanding() <= stragglers) {
                    limitNanos = Math.min(limitNanos, elapsedNanos() + Math.max(elapsedNanos(), LEAST_GRACE.toNanos()));
                }
            }
            if (account.isEmpty() && !heard.isEmpty()) {
                account = "of %d machines the first answered in %d ms, half in %d, 95%% in %d, and %s in %d"
                        .formatted(
                                heard.size(),
                                answerMillis.getFirst(),
                                answerMillis.get(heard.size() / 2),
                                answerMillis.get(heard.size() * 95 / 100),
                                slowest,
                                answerMillis.getLast());
            }
            if (!unheard.isEmpty()) {
                LOG.warn("No input is read from {}, which did not answer in time", unheard);
            }
        }

        private boolean awaitsLiveMachine() {
            return awaited.values().stream().anyMatch(RemoteSite::sendsHeartbeats);
        }

        private void take(Replies.Reply<List<Survey>> reply) {
            awaited.remove(reply.machine());
            if (!reply.call().isCompletedExceptionally()) {
                Optional<List<Survey>> answer = reply.answer();
                if (answer.isEmpty()) {
                    return;
                }
                int before = paths.size();
                answer.get().forEach(survey -> survey.files().forEach(file -> paths.add(file.path())));
                room.accept(paths.size() - before);
            }
            heard.put(reply.machine(), reply);
            unheard.remove(reply.machine());
            answerMillis.add(Duration.ofNanos(elapsedNanos()).toMillis());
            slowest = reply.machine();
        }

        private long elapsedNanos() {
            return System.nanoTime() - startNanos;
        }
    }
}
