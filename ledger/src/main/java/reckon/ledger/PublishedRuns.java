package reckon.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.MurmurHash3;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePVector;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.index.Amendment;
import reckon.plan.published.RunProfile;

/** What {@code published/} shows at one moment, in one project or outside all. It never changes. */
public final class PublishedRuns {
    /** Sets the hash of the runs that a plan was shown apart from the ids of those that it reads. */
    private static final String SHOWN_PREFIX = "shown ";

    /** With more, some are of readers that do not come again. */
    private static final int MOST_SELECTIONS = 64;

    /** Of committed runs. Those without a turn come first, by their admission. */
    static final Comparator<Run> IN_TURNS =
            Comparator.<Run>comparingLong(run -> run.profile().use().turn()).thenComparingLong(Run::admittedAtMillis);

    private final String project;
    private final RunTable byKey;
    private final long lastTurn;
    /** They show nothing, but a run that replaces one of them also replaces what that was to. */
    private final Map<String, Run> voidByKey;

    private final Map<String, String> replacements;

    private final List<Amendment.Batch> amendments;
    /** Made when it is first needed. */
    private volatile @Nullable Indexes indexes;

    /** Likewise. The places of the runs with each look, so that a pipeline need not visit the runs of others. */
    private volatile @Nullable PMap<Look, PVector<Long>> looks;

    /** Likewise. */
    private volatile @Nullable StaleTables stale;

    /** A night asks several times, and each answer takes a pass over all runs. */
    private final Map<Object, Selection> selections = new ConcurrentHashMap<>();

    /** @param hash of the runs' ids */
    private record Selection(BiPredicate<PublishedRuns, Run> test, List<Run> runs, long hash) {
        Selection with(Run run, PublishedRuns now) {
            int found = Collections.binarySearch(
                    runs, run, Comparator.comparingLong(each -> now.byKey.placeOf(each.key())));
            boolean passes = test.test(now, run);
            if (found < 0 && !passes) {
                return this;
            }
            List<Run> changed = new ArrayList<>(runs);
            if (found >= 0) {
                changed.remove(found);
            }
            if (passes) {
                changed.add(found >= 0 ? found : -found - 1, run);
            }
            return new Selection(
                    test,
                    Collections.unmodifiableList(changed),
                    hash + (changed.size() - runs.size()) * hashOf(run.id()));
        }
    }

    private static final Selection NOTHING = new Selection((_, _) -> false, List.of(), 0);

    private record Reader(List<String> paths, @Nullable String replaces) {}

    /** @param runs the committed and void ones, oldest first */
    public PublishedRuns(List<Run> runs) {
        this(Project.NONE, runs, inOrder(), List.of());
    }

    private static ToLongFunction<Run> inOrder() {
        AtomicLong next = new AtomicLong();
        return _ -> next.getAndIncrement();
    }

    /** @param places rise along the runs that are not void */
    PublishedRuns(String project, List<Run> runs, ToLongFunction<Run> places, List<Amendment.Batch> amendments) {
        this.project = project;
        this.amendments = amendments;
        List<Run> all = Lists.filter(runs, run -> run.state() != Run.State.VOID);
        RunTable found = RunTable.EMPTY;
        for (Run run : all) {
            found = found.with(run, places.applyAsLong(run));
        }
        byKey = found;
        lastTurn = runs.stream().mapToLong(run -> run.profile().use().turn()).reduce(0, Math::max);
        voidByKey = new HashMap<>();
        Lists.filter(runs, run -> run.state() == Run.State.VOID).forEach(run -> voidByKey.put(run.key(), run));
        replacements = new HashMap<>();
        for (Run run : all) {
            String replaced = run.profile().replaces();
            while (replaced != null && !run.key().equals(replacements.put(replaced, run.key()))) {
                Run link = voidByKey.get(replaced);
                replaced = link == null ? null : link.profile().replaces();
            }
        }
    }

    private PublishedRuns(PublishedRuns earlier, Run run, long place) {
        project = earlier.project;
        amendments = earlier.amendments;
        voidByKey = earlier.voidByKey;
        replacements = earlier.replacements;
        byKey = earlier.byKey.with(run, place);
        lastTurn = Math.max(earlier.lastTurn, run.profile().use().turn());
    }

    /**
     * With one more run, or a later state of one, and all that was worked out so far. Empty if that could change an answer
     * about another run.
     */
    Optional<PublishedRuns> with(Run run, long place) {
        Run before = linkOf(run.key());
        boolean isPlain = before == null
                ? run.profile().replaces() == null && !replacements.containsKey(run.key())
                : before.state().isCommitted() && billsAlike(before, run);
        if (!run.state().isCommitted() || !isPlain) {
            return Optional.empty();
        }
        PublishedRuns next = new PublishedRuns(this, run, place);
        Indexes made = indexes;
        next.indexes = made == null
                ? null
                : before != null ? made.of(next) : made.with(run, next).orElse(null);
        PMap<Look, PVector<Long>> known = looks;
        next.looks = known == null || before != null ? known : withLookOf(run, place, known);
        if (selections.size() <= MOST_SELECTIONS) {
            selections.forEach((question, answer) -> next.selections.put(question, answer.with(run, next)));
        }
        return Optional.of(next);
    }

    private static boolean billsAlike(Run one, Run other) {
        return one.id().equals(other.id())
                && one.admittedAtMillis() == other.admittedAtMillis()
                && one.profile().equals(other.profile())
                && one.result().drawn().equals(other.result().drawn());
    }

    /** With some more of the runs of a later state, of which this has all the others that are wanted. */
    public PublishedRuns plus(List<Run> more, PublishedRuns whole) {
        if (!more.isEmpty()) {
            // So that the next caller finds them made.
            var _ = indexes();
        }
        Optional<PublishedRuns> sum = Optional.of(this);
        for (Run run : more) {
            sum = sum.flatMap(some -> some.with(run, whole.byKey.placeOf(run.key())));
        }
        return sum.orElseGet(() -> whole.only(run -> find(run.key()).isPresent() || more.contains(run)));
    }

    private static PMap<Look, PVector<Long>> withLookOf(Run run, long place, PMap<Look, PVector<Long>> looks) {
        Look look = Look.of(run);
        return looks.plus(look, looks.getOrDefault(look, TreePVector.empty()).plus(place));
    }

    /** The runs with such a look, oldest first. It visits each look once, and no other run. */
    List<Run> looking(Predicate<Look> wanted) {
        PMap<Look, PVector<Long>> made = looks;
        if (made == null) {
            made = HashTreePMap.empty();
            for (Run run : all()) {
                made = withLookOf(run, byKey.placeOf(run.key()), made);
            }
            looks = made;
        }
        return made.entrySet().stream()
                .filter(alike -> wanted.test(alike.getKey()))
                .flatMap(alike -> alike.getValue().stream())
                .sorted()
                .map(byKey::at)
                .toList();
    }

    /** The runs of these keys, which it must have, oldest first. */
    List<Run> withKeys(Stream<String> keys) {
        return keys.mapToLong(byKey::placeOf)
                .sorted()
                .distinct()
                .mapToObj(byKey::at)
                .toList();
    }

    /**
     * The runs that pass a test, oldest first. A later run is added to the answer without another pass.
     *
     * @param question stands for the test
     */
    public List<Run> matching(Object question, BiPredicate<PublishedRuns, Run> test) {
        return select(question, test).runs;
    }

    private Selection select(Object question, BiPredicate<PublishedRuns, Run> test) {
        return selections.computeIfAbsent(question, _ -> {
            List<Run> runs = Lists.filter(all(), run -> test.test(this, run));
            return new Selection(
                    test, runs, runs.stream().mapToLong(run -> hashOf(run.id())).sum());
        });
    }

    /** Those of {@link #standingBeside} that drew from one of the series. */
    List<Run> drawingFrom(Collection<String> series, @Nullable String beside) {
        Set<String> names = Set.copyOf(series);
        return Lists.filter(
                looking(look -> Look.meet(look.drawn(), names)),
                run -> stands(run) && !run.key().equals(beside));
    }

    /** As if the others were not committed yet. */
    public PublishedRuns only(Predicate<Run> wanted) {
        return all().stream().allMatch(wanted)
                ? this
                : new PublishedRuns(
                        project,
                        Lists.join(Lists.filter(all(), wanted), voidByKey.values()),
                        run -> byKey.placeOf(run.key()),
                        amendments);
    }

    /** As they stood once this one had committed. */
    public PublishedRuns upTo(Run last) {
        return only(run -> IN_TURNS.compare(run, last) <= 0);
    }

    public String project() {
        return project;
    }

    /** @param text what follows {@code published/} in a pipeline of this project */
    public PublishedPath pathOf(String text) {
        return new PublishedPath(project, text);
    }

    List<Amendment.Batch> amendments() {
        return amendments;
    }

    public Indexes indexes() {
        Indexes made = indexes;
        if (made == null) {
            made = new Indexes(this, amendments);
            indexes = made;
        }
        return made;
    }

    public StaleTables stale() {
        StaleTables made = stale;
        if (made == null) {
            made = new StaleTables(this);
            stale = made;
        }
        return made;
    }

    /** The committed run of a key. */
    public Optional<Run> find(@Nullable String key) {
        return Optional.ofNullable(byKey.get(key));
    }

    /** A run stands from its commit until it is replaced or void. Retiring it changes nothing. */
    public boolean stands(Run run) {
        return byKey.get(run.key()) != null && !replacements.containsKey(run.key());
    }

    /** Oldest first, without the run of this key. */
    List<Run> standingBeside(@Nullable String key) {
        return key == null && replacements.isEmpty()
                ? all()
                : Lists.filter(
                        all(),
                        run -> !replacements.containsKey(run.key())
                                && !run.key().equals(key));
    }

    boolean isVoid(String key) {
        return voidByKey.containsKey(key);
    }

    /** Oldest first, with those that are replaced or retired. */
    public List<Run> all() {
        return byKey.all();
    }

    public int size() {
        return byKey.size();
    }

    /** As {@link #all}, in the order in which each has seen the ones before it. */
    List<Run> inTurns() {
        return all().stream()
                .sorted(Comparator.comparingLong(run -> run.profile().use().turn()))
                .toList();
    }

    /** A void run's is not given out again, since others may have started after it. */
    long lastTurn() {
        return lastTurn;
    }

    /** The key of the run that has replaced this one. */
    public Optional<String> replacementOf(String key) {
        return Optional.ofNullable(replacements.get(key));
    }

    /** The run itself, or else the latest of its replacements. */
    public Run standingFor(Run run) {
        return replacementOf(run.key()).map(byKey::get).map(this::standingFor).orElse(run);
    }

    /** The run of a key that is being replaced, then the one which that replaced, and so on. */
    public List<Run> lineFrom(@Nullable String key) {
        return linksFrom(key).stream()
                .filter(run -> run.state() != Run.State.VOID)
                .toList();
    }

    private List<Run> linksFrom(@Nullable String key) {
        List<Run> line = new ArrayList<>();
        for (Run run = linkOf(key);
                run != null && !line.contains(run);
                run = linkOf(run.profile().replaces())) {
            line.add(run);
        }
        return line;
    }

    private @Nullable Run linkOf(@Nullable String key) {
        return find(key).orElse(voidByKey.get(key));
    }

    /**
     * The keys under which a path finds a run. A replacement stands in for what it replaced, or a path such as {@code
     * night-*} would lose a night that was corrected under the key {@code fix}.
     *
     * @param replaces the key that the reader is replacing
     */
    public List<String> keysShowing(Run run, PublishedPath path, @Nullable String replaces) {
        if (run.retention() != Retention.KEPT) {
            return List.of();
        }
        if (replacements.containsKey(run.key()) || run.key().equals(replaces) || run.buildsClaims()) {
            return path.names(run.key()) ? List.of(run.key()) : List.of();
        }
        return keysOf(run.key(), run.profile().replaces(), path);
    }

    /** The keys under which a path finds a run while that is neither replaced nor retired. */
    public List<String> keysOf(String key, @Nullable String replaces, PublishedPath path) {
        if (replaces == null) {
            return path.matchesKey(key) ? List.of(key) : List.of();
        }
        // A key that goes back to the first one gives up those that have strayed from it.
        String first = firstKeyOf(key, replaces);
        Stream<String> inherited = linksFrom(replaces).stream()
                .map(Run::key)
                .filter(former -> !path.names(former) && (former.startsWith(first) || !key.startsWith(first)));
        return Stream.concat(Stream.of(key), inherited).filter(path::matchesKey).toList();
    }

    /** Of the run that this one corrects, through all earlier corrections. */
    public String firstKeyOf(String key, @Nullable String replaces) {
        List<Run> line = linksFrom(replaces);
        return line.isEmpty() ? key : line.getLast().key();
    }

    /** The runs that replace another, oldest first. */
    public List<Run> corrections() {
        return matching("replacements", (_, any) -> any.profile().replaces() != null);
    }

    /** The runs that a reader sees, oldest first. */
    public List<Run> shownTo(RunProfile reader) {
        return shownTo(reader.paths(), reader.replaces());
    }

    public List<Run> shownTo(List<PublishedPath> paths, @Nullable String replaces) {
        return selectShown(paths, replaces).runs;
    }

    private Selection selectShown(List<PublishedPath> paths, @Nullable String replaces) {
        return paths.isEmpty()
                ? NOTHING
                : select(
                        new Reader(Lists.map(paths, PublishedPath::toString), replaces),
                        (now, run) -> now.showsAny(run, paths, replaces));
    }

    private boolean showsAny(Run run, List<PublishedPath> paths, @Nullable String replaces) {
        for (PublishedPath path : paths) {
            if (shows(run, path, replaces)) {
                return true;
            }
        }
        return false;
    }

    /** As below, for a plan that reads every run that it is shown. */
    public List<String> seenBy(RunProfile reader) {
        return seenBy(reader, Lists.map(shownTo(reader), Run::id));
    }

    /**
     * All that a plan rests on: the ids of the runs that it reads, sorted, then a hash of those that it was shown, and one
     * of the claims that its workers read.
     */
    public List<String> seenBy(RunProfile reader, Collection<String> read) {
        return Lists.join(read.stream().sorted().toList(), versionsFor(reader));
    }

    /** Whether a plan that has seen this would be made no differently now. */
    boolean isCurrent(RunProfile reader, List<String> seen) {
        return Lists.filter(seen, item -> !isId(item)).equals(versionsFor(reader));
    }

    /** Likewise for a committed plan of any release. Up to 0.9.0 it named every run that it was shown, and hashed claims otherwise. */
    public boolean showsAllOf(RunProfile reader, List<String> seen) {
        return seen.stream().anyMatch(item -> item.startsWith(SHOWN_PREFIX) || item.startsWith(Indexes.VERSION_PREFIX))
                ? isCurrent(reader, seen)
                : Lists.filter(seen, PublishedRuns::isId).equals(Lists.filter(seenBy(reader), PublishedRuns::isId));
    }

    /** Whether an item of what a plan has seen is a run that it reads. */
    public static boolean isId(String seen) {
        return !seen.isEmpty() && !seen.contains(" ");
    }

    /** A sum of these tells one set of texts from another, in any order. */
    static long hashOf(String text) {
        return MurmurHash3.hash128x64(text.getBytes(UTF_8))[0];
    }

    private List<String> versionsFor(RunProfile reader) {
        Selection shown = selectShown(reader.paths(), reader.replaces());
        return Stream.concat(
                        shown.runs.isEmpty() ? Stream.of() : Stream.of(SHOWN_PREFIX + Long.toHexString(shown.hash)),
                        indexes().versionFor(reader).stream())
                .toList();
    }

    public boolean shows(Run run, PublishedPath path, @Nullable String replaces) {
        return hasTableFor(run, path, keysShowing(run, path, replaces));
    }

    /** Whether the path shows the run while that is published, and neither replaced nor retired. */
    public boolean wouldShow(Run run, PublishedPath path) {
        return (!run.buildsClaims() || path.names(run.key()))
                && hasTableFor(run, path, keysOf(run.key(), run.profile().replaces(), path));
    }

    /** Whether publishing a run changes what one of the paths shows, by its own tables or by hiding another's. */
    public boolean wouldChange(Run writer, List<PublishedPath> paths) {
        Stream<Run> hidden = lineFrom(writer.profile().replaces()).stream().limit(1);
        return Stream.concat(Stream.of(writer), hidden)
                .anyMatch(run -> paths.stream().anyMatch(path -> wouldShow(run, path)));
    }

    private static boolean hasTableFor(Run run, PublishedPath path, List<String> keys) {
        for (String key : keys) {
            for (String table : run.profile().tables()) {
                if (path.matches(key, table) || path.matchesButForCase(key, table)) {
                    return true;
                }
            }
        }
        return !keys.isEmpty() && !run.profile().recorded();
    }
}
