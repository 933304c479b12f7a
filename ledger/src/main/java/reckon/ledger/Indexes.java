package reckon.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    private final PublishedRuns runs;
    /** By index, and then by the run's key. */
    private final SortedMap<String, LayeredMap<Entry>> entries = new TreeMap<>();

    private final Map<String, List<KeyColumn>> columns = new HashMap<>();
    private final List<IndexHistory.Held> everHeld = new ArrayList<>();
    private final Set<Amendment> exemptions = new HashSet<>();

    /** By index, and then by the key of each run that is skipped now. */
    private final Map<String, Map<String, List<Amendment.Skipped>>> skips = new HashMap<>();

    /** By the run's key, as {@link #declaredBy} has them. Runs with the same indexes share one list. */
    private final LayeredMap<List<String>> declared;

    private final Map<List<String>, List<String>> kinds = new HashMap<>();

    /** The keys that an amendment names, but no run has yet. */
    private final Set<String> awaited = new HashSet<>();

    /** For claims that were ever forgotten, the latest run that is known to have committed before the first time. */
    private final Map<Amendment.Forgotten, Run> forgottenAfter = new HashMap<>();

    /** A night asks the same questions several times, and each takes a pass over all runs. */
    private final Map<Question, IndexHistory> histories = new ConcurrentHashMap<>();

    private final Map<Question, Long> sums = new ConcurrentHashMap<>();

    private record NeverClaiming(String index) {}

    private record Question(
            String index, @Nullable String key, @Nullable String replaces) {}

    Indexes(PublishedRuns runs, List<Amendment.Batch> amendments) {
        this.runs = runs;
        for (Run run : runs.all()) {
            run.profile().use().claims().forEach(claims -> put(claims.index(), run.key(), Origin.DECLARED, claims));
        }
        amendments.forEach(batch -> batch.amendments().forEach(this::apply));
        dateForgettings(amendments);
        entries.values().forEach(LayeredMap::settled);
        LayeredMap<List<String>> byKey = new LayeredMap<>();
        runs.all().forEach(run -> byKey.put(run.key(), kindOf(run)));
        declared = byKey.settled();
        // An index that was only adopted into, and is forgotten, leaves its name free.
        columns.keySet().removeIf(index -> beside(index).isEmpty());
    }

    private Indexes(Indexes earlier, Run run, PublishedRuns runs) {
        this.runs = runs;
        earlier.entries.forEach(
                (index, byKey) -> entries.put(index, byKey.copy().settled()));
        columns.putAll(earlier.columns);
        everHeld.addAll(earlier.everHeld);
        exemptions.addAll(earlier.exemptions);
        skips.putAll(earlier.skips);
        kinds.putAll(earlier.kinds);
        awaited.addAll(earlier.awaited);
        forgottenAfter.putAll(earlier.forgottenAfter);
        run.profile().use().claims().forEach(claims -> put(claims.index(), run.key(), Origin.DECLARED, claims));
        declared = earlier.declared.copy().settled();
        declared.put(run.key(), kindOf(run));
        earlier.histories.forEach((question, known) -> {
            if (question.key == null && question.replaces == null) {
                Optional<IndexHistory.Held> own = heldBy(question.index, run.key());
                List<IndexHistory.Held> standing = own.map(held -> PublishedRuns.with(known.standing(), held))
                        .orElse(known.standing());
                histories.put(
                        question,
                        new IndexHistory(question.index, columnsOf(question.index), standing, null, List.of()));
                Optional.ofNullable(earlier.sums.get(question))
                        .ifPresent(sum ->
                                sums.put(question, sum + sumOf(own.stream().toList())));
            }
        });
    }

    /** As {@link PublishedRuns#followedBy}. Amendments count after all runs, so this is empty if that order could matter. */
    Optional<Indexes> followedBy(Run run, PublishedRuns now) {
        boolean isPlain = !awaited.contains(run.key())
                && run.profile().use().claims().stream()
                        .allMatch(claims -> claims.columns().equals(columns.get(claims.index())));
        return isPlain ? Optional.of(new Indexes(this, run, now)) : Optional.empty();
    }

    private List<String> kindOf(Run run) {
        List<String> own = Lists.filter(
                names(),
                index -> entryOf(index, run.key())
                        .filter(entry -> entry.claims != null
                                || run.profile().use().declared().contains(index))
                        .isPresent());
        return kinds.computeIfAbsent(own, _ -> own);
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
            case Amendment.Founded _ -> {}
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
            case Amendment.Exempted _, Amendment.Opened _, Amendment.Founded _ -> Optional.empty();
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
        runs.find(key).ifPresent(run -> {
            entries.computeIfAbsent(index, _ -> new LayeredMap<>())
                    .put(key, new Entry(run, origin, claims, duplicates));
            if (claims != null) {
                // Only an adoption into an index without other claims can have other columns.
                columns.merge(
                        index,
                        claims.columns(),
                        (first, now) -> first.equals(now) || KeyColumn.match(first, now) ? first : now);
                everHeld.add(new IndexHistory.Held(key, claims));
            }
        });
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
        return runs.inTurns().stream()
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
        return Objects.requireNonNullElse(declared.get(key), List.of());
    }

    private Optional<Entry> entryOf(String index, @Nullable String key) {
        return Optional.ofNullable(entries.get(index)).map(byKey -> byKey.get(key));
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
        List<Run> others =
                Lists.filter(runs.standingBeside(replaces), run -> !run.key().equals(key));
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

    /** The standing runs that have no entry in the index, or a skip, oldest first. */
    List<Run> neverClaiming(String index) {
        return runs.matching(
                new NeverClaiming(index),
                (now, run) -> now.stands(run)
                        && now.indexes().entryOf(index, run.key()).stream()
                                .allMatch(entry -> entry.origin == Origin.SKIPPED));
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

    static boolean drewFrom(Run run, Collection<String> series) {
        return !Collections.disjoint(run.result().drawn().keySet(), series);
    }
}
