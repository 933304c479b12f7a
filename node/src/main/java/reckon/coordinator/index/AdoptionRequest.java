package reckon.coordinator.index;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.io.FilenameUtils;
import reckon.api.IndexRequests;
import reckon.api.PipelineRequest;
import reckon.coordinator.index.ClaimBuilder.Target;
import reckon.coordinator.member.Majority;
import reckon.ledger.Gaps;
import reckon.ledger.Indexes;
import reckon.ledger.MovedIndexes;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.Declarations;

/** Carries out one {@code reckon index adopt}. It blocks. */
final class AdoptionRequest {
    /** The keys of runs, by index. */
    record Outcome(
            SortedMap<String, List<String>> adopted,
            SortedMap<String, List<String>> skipped,
            SortedMap<String, List<String>> lacking,
            List<String> warnings) {}

    private static final int SHOWN_FAILURES = 10;

    private final Majority majority;
    private final ClaimBuilder builder;
    private final IndexRequests.Adopt wish;
    private final PipelineRequest request;
    private final Declarations declared;
    private final List<String> names;
    private final PublishedRuns before;
    private final List<Run> named;
    private final Set<String> warnings = new LinkedHashSet<>();

    AdoptionRequest(ClaimBuilder builder, IndexRequests.Adopt wish, PipelineRequest request) {
        this.majority = builder.majority();
        this.builder = builder;
        this.wish = wish;
        this.request = request;
        declared = Declarations.of(request.file(), request.sql());
        names = Lists.filter(
                List.copyOf(declared.indexes().keySet()),
                name -> wish.index() == null || Spelling.same(name, wish.index()));
        require(
                !names.isEmpty(),
                request.file() + " declares no " + (wish.index() == null ? "" : "such ") + "unique index.");
        require(
                wish.from() == null || names.size() == 1,
                "Say with --index which of %s the query's keys are for.".formatted(String.join(", ", names)));
        before = majority.readFresh(view -> view.published(request.project()));
        Set<String> keys = wish.names().stream()
                .flatMap(name -> runsNamed(name).stream())
                .map(Run::key)
                .collect(Collectors.toSet());
        named = Lists.filter(before.all(), run -> keys.contains(run.key()));
    }

    /** A run's key names that run alone, even if it looks like a pattern. */
    private List<Run> runsNamed(String name) {
        List<Run> found = Lists.filter(
                before.find(name)
                        .map(List::of)
                        .orElseGet(
                                () -> Lists.filter(before.all(), run -> FilenameUtils.wildcardMatch(run.key(), name))),
                run -> (before.stands(run) || isRebuiltByKey(run, name)) && !run.buildsClaims());
        require(!found.isEmpty(), "No standing run has the key '" + name + "'.");
        return found;
    }

    /** The nights between a run and its correction are rebuilt with that run's claims. */
    private boolean isRebuiltByKey(Run run, String name) {
        return !wish.skip()
                && run.key().equals(name)
                && names.stream()
                        .flatMap(index -> before.indexes().entriesOf(index).stream())
                        .anyMatch(entry -> entry.run().equals(run) && entry.origin() != Indexes.Origin.SKIPPED);
    }

    Outcome perform() {
        RunProfile profile = profileOfText();
        if (wish.skip()) {
            builder.publisher()
                    .amend(wish.names().stream()
                            .flatMap(name -> skipsOf(name).stream())
                            .filter(skip -> wish.index() == null || names.contains(skip.index()))
                            .distinct()
                            .toList());
        } else if (wish.from() == null && !request.input().isEmpty()) {
            Rebuild rebuild = new Rebuild(builder, request, wish.unverified(), warnings);
            named.forEach(run -> rebuild.adopt(run, Lists.filter(names, name -> !keepsItsClaims(run, name))));
        } else {
            List<String> failures =
                    names.stream().flatMap(name -> fromRecords(name).stream()).toList();
            require(
                    failures.isEmpty(),
                    String.join("\n", failures.stream().limit(SHOWN_FAILURES).toList())
                            + "\nAny other named run is adopted. For these %d, give --run KEY with that run's old --input and --set, or --index NAME --from QUERY, or --skip."
                                    .formatted(failures.size()));
        }
        return outcomeFor(profile);
    }

    private List<Amendment> skipsOf(String name) {
        var scope = new Amendment.Scope(
                before.find(name).isPresent() ? null : name,
                declared.tables(),
                fullNames(declared.series()),
                fullNames(declared.seriesPrefixes()),
                List.copyOf(declared.indexes().keySet()),
                wish.forKeys());
        before.find(name)
                .filter(run -> before.indexes().needsAPattern(run, scope.indexes()))
                .ifPresent(run -> {
                    throw mistake(
                            "Run '%s' has another unique index, so skip it by a pattern of its pipeline's keys, such as --run '%s'."
                                    .formatted(name, run.keyPattern()));
                });
        return runsNamed(name).stream()
                .flatMap(run -> before.indexes().skipsOf(run, scope).stream())
                .toList();
    }

    private Outcome outcomeFor(RunProfile profile) {
        PublishedRuns now = majority.read(view -> view.published(request.project()));
        Indexes after = now.indexes();
        Outcome outcome = new Outcome(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
        for (String name : names) {
            List<Indexes.Entry> former = before.indexes().entriesOf(name);
            List<Indexes.Entry> changed = Lists.filter(
                    after.entriesOf(name), entry -> !former.contains(entry) && named.contains(entry.run()));
            changed.forEach(entry -> warnOf(name, entry));
            outcome.adopted.put(name, keysOf(changed, Indexes.Origin.ADOPTED));
            outcome.skipped.put(name, keysOf(after.entriesOf(name), Indexes.Origin.SKIPPED));
            Claims own = Lists.filter(
                            profile.use().claims(), claims -> claims.index().equals(name))
                    .getFirst();
            List<Run> moved = Lists.map(
                    majority.read(view -> MovedIndexes.adoptedElsewhere(view, profile, own)), Indexes.Entry::run);
            outcome.lacking.put(name, Lists.map(Lists.join(moved, new Gaps(now, name).before(profile)), Run::key));
        }
        outcome.warnings.addAll(warnings);
        return outcome;
    }

    private void warnOf(String index, Indexes.Entry entry) {
        if (entry.claims() != null && entry.claims().count() == 0) {
            warnings.add("Run '%s' has no key in %s, so none of its rows is protected."
                    .formatted(entry.run().key(), index));
        }
        Amendment.Duplicates found = entry.duplicates();
        if (found != null) {
            warnings.add("%d key(s) of the unique index %s were billed more than once, or are NULL. %s"
                    .formatted(
                            found.keys(),
                            index,
                            found.listedBy() == null
                                    ? "Run '%s' has them.".formatted(entry.run().key())
                                    : "The table %s of `reckon output %s` lists them."
                                            .formatted(Amendment.Adopted.DUPLICATES, found.listedBy())));
        }
    }

    private List<String> keysOf(List<Indexes.Entry> entries, Indexes.Origin origin) {
        return entries.stream()
                .filter(entry -> entry.origin() == origin && before.stands(entry.run()))
                .map(entry -> entry.run().key())
                .toList();
    }

    private RunProfile profileOfText() {
        IndexUse use = new IndexUse(
                Lists.map(
                        List.copyOf(declared.indexes().keySet()),
                        name -> Claims.of(new UniqueIndex(name, List.of(), tableOf(name), null, null))),
                List.of(),
                fullNames(declared.series()),
                fullNames(declared.seriesPrefixes()),
                Waivers.NONE);
        return new RunProfile(true, declared.tables(), List.of(), request.replaces(), null, use).in(request.project());
    }

    /** Adopts the named runs from their recorded variables or their tables. Returns why that failed for some. */
    private List<String> fromRecords(String name) {
        List<Run> runs = Lists.filter(named, run -> !keepsItsClaims(run, name));
        // The first adoption fixes the types. They can be mended while no other run has claims.
        boolean typesAreOpen = before.indexes().entriesOf(name).stream()
                .allMatch(entry -> entry.claims() == null
                        || (entry.origin() == Indexes.Origin.ADOPTED && runs.contains(entry.run())));
        Target target = new Target(
                name,
                tableOf(name),
                declared.indexes().getOrDefault(name, List.of()),
                typesAreOpen ? List.of() : before.indexes().columnsOf(name));
        ConstantClaims constants = new ConstantClaims(builder, request);
        Map<String, Claims> recorded = new LinkedHashMap<>();
        Map<AdoptionSql.Keys, List<KeyColumn>> published = new LinkedHashMap<>();
        List<String> failures = new ArrayList<>();
        for (Run run : runs) {
            try {
                Optional<Claims> own = wish.from() == null ? constants.recordedBy(run, name) : Optional.empty();
                if (own.isPresent()) {
                    recorded.put(run.key(), own.get());
                } else {
                    AdoptionSql.Keys keys = builder.ofTables(run, queryFor(run, target));
                    List<KeyColumn> columns = builder.columnsOf(keys, target, request);
                    published.put(keys, columns);
                    target = new Target(name, target.table(), target.names(), columns);
                }
            } catch (ReckonException e) {
                if (e.kind() != ReckonException.Kind.USAGE) {
                    throw e;
                }
                failures.add("%s cannot adopt '%s': %s".formatted(name, run.key(), e.getMessage()));
            }
        }
        constants.adopt(recorded);
        builder.adopt(target, published, request, ClaimBuilder.Scene.NONE);
        return failures;
    }

    private List<String> fullNames(List<String> series) {
        return Lists.map(series, name -> Project.fullName(request.project(), name));
    }

    private String tableOf(String index) {
        return declared.indexedTables().getOrDefault(index, "");
    }

    private String queryFor(Run run, Target target) {
        if (wish.from() != null) {
            return wish.from();
        }
        String table = target.table();
        require(
                !run.hasTables() || builder.tablesOf(run).stream().anyMatch(Spelling.like(table)),
                "It has neither published the table %s nor recorded variables that give its keys.".formatted(table));
        return AdoptionSql.select(target.names(), table);
    }

    /** What a run has claimed itself is exact, so nothing takes its place until it is lost or forgotten. */
    private boolean keepsItsClaims(Run run, String index) {
        boolean keeps = before.indexes().entriesOf(index).stream()
                .filter(entry -> entry.run().equals(run) && entry.origin() == Indexes.Origin.DECLARED)
                .anyMatch(entry -> builder.checks().areWhole(run.key(), Objects.requireNonNull(entry.claims())));
        if (keeps) {
            warnings.add("Run '%s' keeps its own claims in %s, which are whole.".formatted(run.key(), index));
        }
        return keeps;
    }

    static void require(boolean condition, String complaint) {
        if (!condition) {
            throw mistake(complaint);
        }
    }

    static ReckonException mistake(String complaint) {
        return new ReckonException(ReckonException.Kind.USAGE, complaint);
    }
}
