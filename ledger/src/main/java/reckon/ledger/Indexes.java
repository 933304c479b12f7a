package reckon.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.ConsPStack;
import org.pcollections.HashTreePMap;
import org.pcollections.HashTreePSet;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.PStack;
import org.pcollections.TreePMap;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexUse;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;

/** The unique indexes at one moment: what the committed runs claimed, as amended since. It never changes. */
public final class Indexes {
    /** Sets {@link #versionFor} apart from the ids of the runs that a plan has seen. */
    static final String VERSION_PREFIX = "claims: ";

    public enum Origin {
        DECLARED,
        ADOPTED,
        SKIPPED,
        FORGOTTEN
    }

    /** @param claims null if they are skipped or forgotten */
    public record Entry(Run run, Origin origin, @Nullable Claims claims, Amendment.@Nullable Duplicates duplicates) {}

    /** An {@link Entry} without its run, whose state may move on. */
    private record Holding(Origin origin, @Nullable Claims claims, Amendment.@Nullable Duplicates duplicates) {}

    private final PublishedRuns runs;
    /** By index, and then by the run's key. Only constructors assign to this and the next five. */
    private PMap<String, PMap<String, Holding>> entries = TreePMap.empty();

    private PMap<String, List<KeyColumn>> columns = HashTreePMap.empty();
    /** The indexes whose columns have been replaced by others. */
    private PSet<String> varied = HashTreePSet.empty();

    private PStack<IndexHistory.Held> everHeld = ConsPStack.empty();

    /** By the run's key, as {@link #declaredBy} has them. Runs with the same indexes share one list. */
    private PMap<String, List<String>> declared = HashTreePMap.empty();

    private PMap<List<String>, List<String>> kinds = HashTreePMap.empty();

    private final Set<Amendment> exemptions;

    /** By index, and then by the key of each run that is skipped now. */
    private final Map<String, Map<String, List<Amendment.Skipped>>> skips;

    /** The keys that an amendment names, but no run had yet. */
    private final Set<String> awaited;

    /** For claims that were ever forgotten, the latest run that is known to have committed before the first time. */
    private final Map<Amendment.Forgotten, Run> forgottenAfter;

    /** A night asks the same questions several times, and each takes a pass over the index's runs. */
    private final Map<Question, IndexHistory> histories = new ConcurrentHashMap<>();

    private final Map<Question, Long> sums = new ConcurrentHashMap<>();

    private record Question(
            String index, @Nullable String key, @Nullable String replaces) {
        boolean isOfAll() {
            return key == null && replaces == null;
        }
    }

    Indexes(PublishedRuns runs, List<Amendment.Batch> amendments) {
        this.runs = runs;
        exemptions = new HashSet<>();
        skips = new HashMap<>();
        awaited = new HashSet<>();
        forgottenAfter = new HashMap<>();
        runs.all().forEach(this::putClaimsOf);
        amendments.forEach(batch -> batch.amendments().forEach(this::apply));
        dateForgettings(amendments);
        Map<String, List<String>> byKey = new HashMap<>();
        entries.forEach((index, held) -> held.forEach((key, holding) -> {
            if (holding.claims != null
                    || runs.find(key).orElseThrow().profile().use().declared().contains(index)) {
                byKey.merge(key, List.of(index), Lists::join);
            }
        }));
        runs.all().forEach(run -> declare(run, byKey.getOrDefault(run.key(), List.of())));
        // An index that was only adopted into, and is forgotten, leaves its name free.
        Set<String> used = new HashSet<>();
        kinds.keySet().forEach(used::addAll);
        columns = columns.minusAll(Lists.filter(names(), index -> !used.contains(index)));
    }

    /** @param added null if only the state of a run has moved on */
    private Indexes(Indexes earlier, @Nullable Run added, PublishedRuns runs) {
        this.runs = runs;
        entries = earlier.entries;
        columns = earlier.columns;
        varied = earlier.varied;
        everHeld = earlier.everHeld;
        declared = earlier.declared;
        kinds = earlier.kinds;
        exemptions = earlier.exemptions;
        skips = earlier.skips;
        awaited = earlier.awaited;
        forgottenAfter = earlier.forgottenAfter;
        List<String> touched =
                added == null ? List.of() : Lists.distinct(added.profile().use().declared());
        if (added != null) {
            putClaimsOf(added);
            declare(added, touched);
        }
        earlier.histories.forEach((question, known) -> {
            if (question.isOfAll() && !touched.contains(question.index)) {
                histories.put(question, known);
            }
        });
        earlier.sums.forEach((question, sum) -> {
            if (question.isOfAll()) {
                Optional<IndexHistory.Held> own =
                        added == null ? Optional.empty() : heldBy(question.index, added.key());
                sums.put(question, sum + sumOf(own.stream().toList()));
            }
        });
    }

    /** As {@link PublishedRuns#with}, for a new run. This is empty if the order of runs and amendments could matter. */
    Optional<Indexes> with(Run run, PublishedRuns now) {
        boolean isPlain = !awaited.contains(run.key())
                && run.profile().use().claims().stream()
                        .allMatch(claims -> !entries.containsKey(claims.index())
                                || (claims.columns().equals(columns.get(claims.index()))
                                        && !varied.contains(claims.index())));
        return isPlain ? Optional.of(new Indexes(this, run, now)) : Optional.empty();
    }

    /** Of the same runs in later states. */
    Indexes of(PublishedRuns now) {
        return new Indexes(this, null, now);
    }

    private void putClaimsOf(Run run) {
        run.profile().use().claims().forEach(claims -> put(claims.index(), run.key(), Origin.DECLARED, claims));
    }

    private void declare(Run run, List<String> indexes) {
        if (!kinds.containsKey(indexes)) {
            kinds = kinds.plus(indexes, indexes);
        }
        declared = declared.plus(run.key(), kinds.getOrDefault(indexes, indexes));
    }

    private void apply(Amendment amendment) {
        String index = amendment.index();
        keyIn(amendment).filter(key -> runs.find(key).isEmpty()).ifPresent(awaited::add);
        switch (amendment) {
            case Amendment.Adopted adopted -> {
                put(index, adopted.run(), Origin.ADOPTED, adopted.claims(), adopted.duplicates());
                skips.getOrDefault(index, new HashMap<>()).remove(adopted.run());
            }
            case Amendment.Skipped skipped -> {
                if (canBeSkipped(index, skipped.run())) {
                    put(index, skipped.run(), Origin.SKIPPED, null);
                    skips.computeIfAbsent(index, _ -> new HashMap<>())
                            .merge(skipped.run(), List.of(skipped), Lists::join);
                }
            }
            case Amendment.Forgotten forgotten ->
                heldBy(index, forgotten.run()).ifPresent(held -> put(index, held.run(), Origin.FORGOTTEN, null));
            case Amendment.Exempted _, Amendment.Opened _ -> exemptions.add(amendment);
            case Amendment.Founded _, Amendment.Separated _ -> {}
        }
    }

    /** Amendments have no time, but each comes after the runs that it or an earlier one names. */
    private void dateForgettings(List<Amendment.Batch> batches) {
        Optional<Run> latest = Optional.empty();
        for (Amendment.Batch batch : batches) {
            Stream<Run> named = batch.amendments().stream().flatMap(each -> keyIn(each).flatMap(runs::find).stream());
            latest = Stream.concat(latest.stream(), named).max(PublishedRuns.IN_TURNS);
            for (Amendment each : batch.amendments()) {
                if (each instanceof Amendment.Forgotten forgotten) {
                    latest.ifPresent(run -> forgottenAfter.putIfAbsent(forgotten, run));
                }
            }
        }
    }

    private boolean canBeSkipped(String index, String key) {
        return entryOf(index, key).stream()
                .allMatch(entry -> entry.claims == null
                        && !entry.run.profile().use().declared().contains(index));
    }

    private static Optional<String> keyIn(Amendment amendment) {
        return switch (amendment) {
            case Amendment.Adopted adopted -> Optional.of(adopted.run());
            case Amendment.Skipped skipped -> Optional.of(skipped.run());
            case Amendment.Forgotten forgotten -> Optional.of(forgotten.run());
            case Amendment.Exempted _, Amendment.Opened _, Amendment.Founded _, Amendment.Separated _ ->
                Optional.empty();
        };
    }

    private void put(String index, String key, Origin origin, @Nullable Claims claims) {
        put(index, key, origin, claims, null);
    }

    private void put(
            String index,
            String key,
            Origin origin,
            @Nullable Claims claims,
            Amendment.@Nullable Duplicates duplicates) {
        if (runs.find(key).isEmpty()) {
            return;
        }
        entries = entries.plus(index, holdingsIn(index).plus(key, new Holding(origin, claims, duplicates)));
        if (claims != null) {
            List<KeyColumn> first = columns.get(index);
            // Only an adoption into an index without other claims can have other columns.
            if (first == null || !(first.equals(claims.columns()) || KeyColumn.match(first, claims.columns()))) {
                columns = columns.plus(index, claims.columns());
                varied = first == null ? varied : varied.plus(index);
            }
            everHeld = everHeld.plus(new IndexHistory.Held(key, claims));
        }
    }

    private PMap<String, Holding> holdingsIn(String index) {
        return entries.getOrDefault(index, HashTreePMap.empty());
    }

    /** The runs with an entry in one of these, oldest first. */
    List<Run> runsIn(Collection<String> indexes) {
        return runs.withKeys(indexes.stream().flatMap(index -> holdingsIn(index).keySet().stream()));
    }

    /** Sorted. */
    public List<String> names() {
        return List.copyOf(entries.keySet());
    }

    /** Whether a run has had claims in it, or an operator has said that it is new. */
    public boolean isBegun(String index) {
        return !columnsOf(index).isEmpty() || exemptions.contains(new Amendment.Opened(runs.project(), index));
    }

    /** As its first use fixed them; empty before that. */
    public List<KeyColumn> columnsOf(String index) {
        return columns.getOrDefault(index, List.of());
    }

    /** Of all the claims that these runs have ever had in the index. */
    public List<String> foldersOf(String index, List<String> keys) {
        return everHeld.stream()
                .filter(held -> held.claims().index().equals(index) && keys.contains(held.run()))
                .flatMap(held -> Stream.ofNullable(held.claims().folder()))
                .toList();
    }

    /** Oldest first, with those of replaced runs. */
    public List<Entry> entriesOf(String index) {
        return runsIn(List.of(index)).stream()
                .sorted(Comparator.comparingLong(run -> run.profile().use().turn()))
                .flatMap(run -> entryOf(index, run.key()).stream())
                .toList();
    }

    /**
     * Of these keys, those before this one, without any later submission that has passed it. A correction has the place of
     * the run that it corrects.
     */
    public List<String> earlierThan(String key, List<String> keys) {
        Run first = runs.lineFrom(key).getLast();
        return keys.stream()
                .filter(other -> {
                    Run its = runs.lineFrom(other).getLast();
                    return PublishedRuns.IN_TURNS.compare(its, first) < 0
                            && its.admittedAtMillis() <= first.admittedAtMillis();
                })
                .toList();
    }

    /** The indexes in which an operator has left the run without claims, while it stands. */
    public List<String> skippedBy(Run run) {
        return Lists.filter(
                names(),
                index -> entryOf(index, run.key())
                        .filter(entry -> entry.origin == Origin.SKIPPED && runs.stands(run))
                        .isPresent());
    }

    /** Its claims in every index. */
    public List<Claims> heldBy(Run run) {
        return names().stream()
                .flatMap(index -> heldBy(index, run.key()).stream())
                .map(IndexHistory.Held::claims)
                .toList();
    }

    /** Sorted, with those that it was adopted into. Forgetting its claims does not undo a declaration. */
    List<String> declaredBy(@Nullable String key) {
        return key == null ? List.of() : declared.getOrDefault(key, List.of());
    }

    private Optional<Entry> entryOf(String index, @Nullable String key) {
        return Optional.ofNullable(key)
                .map(holdingsIn(index)::get)
                .map(held -> new Entry(runs.find(key).orElseThrow(), held.origin, held.claims, held.duplicates));
    }

    private Optional<IndexHistory.Held> heldBy(String index, @Nullable String key) {
        return entryOf(index, key)
                .flatMap(entry -> Optional.ofNullable(entry.claims)
                        .map(claims -> new IndexHistory.Held(entry.run.key(), claims)));
    }

    /** What a request finds in an index. The repeat of a key does not find its own run. */
    public IndexHistory history(String index, @Nullable String key, @Nullable String replaces) {
        return histories.computeIfAbsent(
                new Question(index, runs.find(key).isPresent() ? key : null, replaces),
                _ -> historyOf(index, key, replaces));
    }

    private IndexHistory historyOf(String index, @Nullable String key, @Nullable String replaces) {
        List<Run> others = Lists.filter(
                runsIn(List.of(index)),
                run -> runs.stands(run)
                        && !run.key().equals(replaces)
                        && !run.key().equals(key));
        // A key may have been claimed ever since the first run of the line.
        List<String> line = Lists.map(runs.lineFrom(replaces), Run::key);
        List<String> later = (line.isEmpty() ? Stream.<Run>empty() : runs.inTurns().stream())
                .dropWhile(run -> !line.contains(run.key()))
                .filter(run -> runs.stands(run)
                        && !run.buildsClaims()
                        && !line.contains(run.key())
                        && !run.key().equals(key))
                .filter(run -> declaredBy(run.key()).contains(index)
                        || run.profile().use().claimed().contains(index))
                .map(Run::key)
                .toList();
        List<IndexHistory.Held> standing = new ArrayList<>();
        others.forEach(run -> heldBy(index, run.key()).ifPresent(standing::add));
        return new IndexHistory(
                index,
                columnsOf(index),
                List.copyOf(standing),
                heldBy(index, replaces).orElse(null),
                later);
    }

    /** A hash of all that the run's workers read of the indexes. Empty if they read nothing. */
    Optional<String> versionFor(RunProfile profile) {
        IndexUse use = profile.use();
        Stream<IndexHistory> compared = use.claims().stream()
                .flatMap(own -> Stream.of(history(own.index(), null, profile.replaces()))
                        .filter(found -> !found.decides(own)));
        List<IndexHistory> read = Stream.concat(
                        compared, use.claimed().stream().map(index -> history(index, null, profile.replaces())))
                .toList();
        List<String> hashes = Lists.map(
                read,
                history -> Night.hashOf(List.of(
                        sums.computeIfAbsent(
                                new Question(history.index(), null, profile.replaces()),
                                _ -> sumOf(history.standing())),
                        new IndexHistory(
                                history.index(), history.columns(), List.of(), history.replaced(), history.later()))));
        return read.isEmpty() ? Optional.empty() : Optional.of(VERSION_PREFIX + Night.hashOf(hashes));
    }

    /** A folder is never written twice. */
    private static long sumOf(List<IndexHistory.Held> all) {
        long standing = 0;
        for (IndexHistory.Held held : all) {
            Claims claims = held.claims();
            standing += PublishedRuns.hashOf(held.run())
                    * (1
                            | PublishedRuns.hashOf(
                                    Objects.requireNonNullElseGet(claims.folder(), () -> Night.hashOf(claims))));
        }
        return standing;
    }

    /** The indexes that a run reads, claims keys in, or releases keys of. */
    public List<String> touchedBy(RunProfile profile) {
        return Lists.join(
                Lists.join(profile.use().declared(), profile.use().claimed()), declaredBy(profile.replaces()));
    }

    /** The run's indexes that the pipeline would have to declare to follow it, and does not. */
    List<String> undeclared(RunProfile profile, Run run) {
        List<String> own = profile.use().declared();
        return Lists.filter(
                declaredBy(run.key()),
                index -> !own.contains(index)
                        && !exemptions.contains(new Amendment.Exempted(own, index, runs.project())));
    }

    /** The latest of the runs with each list of indexes, the latest first. */
    List<Run> oneOfEachKind(List<Run> oldestFirst) {
        Set<List<String>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        return oldestFirst.reversed().stream()
                .filter(run -> seen.add(declaredBy(run.key())))
                .limit(kinds.size())
                .toList();
    }

    /** The indexes of all runs that have this one, in a set that the caller may change. */
    Set<String> beside(String index) {
        Set<String> met = new HashSet<>();
        kinds.keySet().stream().filter(kind -> kind.contains(index)).forEach(met::addAll);
        return met;
    }

    /** What {@code claimed} showed to the run if it read that, but for {@link #amendedBefore}. */
    public List<IndexHistory.Held> seenBy(Run run, String index) {
        return entriesBefore(run, index)
                .flatMap(entry -> heldBy(index, entry.run.key()).stream())
                .toList();
    }

    /** The keys of the runs for which {@code claimed} may have shown the run other claims. Amendments have no time. */
    public List<String> amendedBefore(Run run) {
        return run.profile().use().claimed().stream()
                .flatMap(index -> entriesBefore(run, index))
                .filter(entry -> entry.claims == null
                        ? entry.origin == Origin.FORGOTTEN
                        : !declaredAsMany(entry.run, entry.claims) || mayHaveLacked(run, entry.run, entry.claims))
                .map(entry -> entry.run.key())
                .toList();
    }

    private boolean mayHaveLacked(Run reader, Run holder, Claims held) {
        Run before = forgottenAfter.get(new Amendment.Forgotten(holder.key(), held.index()));
        return before != null && PublishedRuns.IN_TURNS.compare(before, reader) < 0;
    }

    private static boolean declaredAsMany(Run run, Claims held) {
        return run.profile().use().claims().stream()
                .anyMatch(own -> own.index().equals(held.index()) && own.count() == held.count());
    }

    private Stream<Entry> entriesBefore(Run run, String index) {
        List<Run> earlier = runs.inTurns().stream()
                .takeWhile(other -> !other.key().equals(run.key()))
                .toList();
        Set<String> replaced = new HashSet<>();
        Lists.join(earlier, List.of(run))
                .forEach(each -> runs.lineFrom(each.profile().replaces()).forEach(old -> replaced.add(old.key())));
        return earlier.stream()
                .filter(other -> !replaced.contains(other.key()))
                .flatMap(other -> entryOf(index, other.key()).stream());
    }

    /** Those of the runs that stand, and have no entry in the index, or a skip. */
    List<Run> neverClaiming(String index, List<Run> among) {
        return Lists.filter(
                among,
                run -> runs.stands(run)
                        && entryOf(index, run.key()).stream().allMatch(entry -> entry.origin == Origin.SKIPPED));
    }

    /** By the run's key. */
    Map<String, List<Amendment.Skipped>> skipsIn(String index) {
        return skips.getOrDefault(index, Map.of());
    }

    /** Whether the run has an index beyond these, and a skip would leave it without claims in one of them. */
    public boolean needsAPattern(Run run, List<String> own) {
        return !own.containsAll(declaredBy(run.key()))
                && own.stream().anyMatch(index -> canBeSkipped(index, run.key()));
    }

    /** What lets a pipeline go on beside the run as it is, and share a series with runs that have the same indexes. */
    public List<Amendment> skipsOf(Run run, Amendment.Scope pipeline) {
        List<String> own = pipeline.indexes();
        List<String> theirs = declaredBy(run.key());
        List<Amendment> wanted = new ArrayList<>();
        Lists.filter(theirs, index -> !own.contains(index))
                .forEach(index -> wanted.add(new Amendment.Exempted(own, index, runs.project())));
        for (String index : Lists.filter(own, name -> canBeSkipped(name, run.key()))) {
            wanted.add(new Amendment.Skipped(run.key(), index, pipeline));
            // An earlier form of this pipeline gets no exemption, or it could go on without the index.
            if (!own.containsAll(theirs)) {
                wanted.add(new Amendment.Exempted(theirs, index, runs.project()));
            }
        }
        // The order of a run's skips counts, so only the repeat of its last one is left out.
        return Lists.filter(
                wanted,
                each -> !exemptions.contains(each)
                        && skipsIn(each.index()).getOrDefault(run.key(), List.of()).reversed().stream()
                                .limit(1)
                                .noneMatch(each::equals));
    }
}
