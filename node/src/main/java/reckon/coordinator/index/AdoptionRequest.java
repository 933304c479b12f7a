package reckon.coordinator.index;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.IndexRequests;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.coordinator.Services;
import reckon.coordinator.admission.Billing;
import reckon.coordinator.admission.InputVersions;
import reckon.coordinator.admission.Variables;
import reckon.coordinator.index.ClaimBuilder.Target;
import reckon.coordinator.planning.Planning;
import reckon.ledger.Indexes;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.Source.PinnedFile;
import reckon.plan.index.Amendment;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.index.UniqueIndex;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.Declarations;
import reckon.sql.script.Wording;

/** Carries out one {@code reckon index adopt}. It blocks. */
final class AdoptionRequest {
    /** The keys of runs, by index. */
    record Outcome(
            SortedMap<String, List<String>> adopted,
            SortedMap<String, List<String>> skipped,
            SortedMap<String, List<String>> lacking,
            List<String> warnings) {}

    private final Services services;
    private final ClaimBuilder builder;
    private final IndexRequests.Adopt wish;
    private final PipelineRequest request;
    private final Declarations declared;
    private final List<String> names;
    private final PublishedRuns before;
    private final @Nullable Run only;
    private final List<String> warnings = new ArrayList<>();

    AdoptionRequest(ClaimBuilder builder, IndexRequests.Adopt wish) {
        this.services = builder.services();
        this.builder = builder;
        this.wish = wish;
        request = wish.pipeline();
        declared = Declarations.of(request.file(), request.sql());
        names = Lists.filter(
                List.copyOf(declared.indexes().keySet()),
                name -> wish.index() == null || name.equalsIgnoreCase(wish.index()));
        require(
                !names.isEmpty(),
                request.file() + " declares no " + (wish.index() == null ? "" : "such ") + "unique index.");
        before = services.majority().readFresh(LedgerView::published);
        only = wish.run() == null
                ? null
                : before.find(wish.run()).filter(before::stands).orElse(null);
        require(wish.run() == null || only != null, "No standing run has the key '" + wish.run() + "'.");
    }

    Outcome perform() {
        Optional<Billing> billing = Optional.of(request)
                .filter(_ -> !request.input().isEmpty())
                .map(_ -> builder.admission()
                        .planWithoutClaims(request, Instant.now(), planning -> new Billing(request, planning)));
        RunProfile profile = billing.map(bound -> bound.profile("")).orElseGet(this::profileOfText);
        if (wish.skip() && only != null) {
            String key = only.key();
            builder.publisher().amend(Lists.map(names, name -> new Amendment.Skipped(key, name)));
        } else if (wish.skip()) {
            skipWhatIsNotExact(profile, billing);
        } else if (wish.from() != null) {
            warnings.addAll(fromTables(wish.from(), profile, billing));
        } else if (only != null) {
            fromInput(only);
        } else if (billing.isPresent()) {
            warnings.addAll(builder.adoptExact(billing.get(), profile, names::contains));
        }
        Indexes after = services.majority().read(LedgerView::published).indexes();
        Outcome outcome = new Outcome(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), warnings);
        for (String name : names) {
            List<Indexes.Entry> former = before.indexes().entriesOf(name);
            Lists.filter(
                            after.entriesOf(name),
                            entry -> !former.contains(entry)
                                    && entry.claims() != null
                                    && entry.claims().count() == 0)
                    .forEach(entry -> warnings.add("Run '%s' has no key in %s, so none of its rows is protected."
                            .formatted(entry.run().key(), name)));
            outcome.adopted.put(
                    name,
                    keysOf(
                            Lists.filter(after.entriesOf(name), entry -> !former.contains(entry)),
                            Indexes.Origin.ADOPTED));
            outcome.skipped.put(name, keysOf(after.entriesOf(name), Indexes.Origin.SKIPPED));
            outcome.lacking.put(name, Lists.map(after.lacking(profile, name), Run::key));
        }
        return outcome;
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
                        name -> new UniqueIndex(name, List.of(), null, null).claims()),
                List.of(),
                declared.series(),
                declared.computesSeries() ? List.of("") : List.of(),
                Waivers.NONE);
        return new RunProfile(true, declared.tables(), List.of(), request.replaces(), null, use);
    }

    /** No run can adopt the pipeline's own earlier ones until it may share its series, so that is done in between. */
    private void skipWhatIsNotExact(RunProfile profile, Optional<Billing> billing) {
        List<Amendment> sharing = Lists.filter(
                skips(before, profile),
                skip -> skip instanceof Amendment.Exempted exempted
                        && exempted.declared().equals(profile.use().declared()));
        require(
                billing.isPresent()
                        || sharing.isEmpty()
                        || names.stream()
                                .allMatch(name -> before.indexes()
                                        .earlierForms(profile, name)
                                        .isEmpty()),
                "Give --input and --set as for a run, so that this pipeline's own earlier runs are adopted and not skipped.");
        builder.publisher().amend(sharing);
        billing.ifPresent(bound -> warnings.addAll(builder.adoptExact(bound, profile, names::contains)));
        builder.publisher().amend(skips(services.majority().read(LedgerView::published), profile));
    }

    private List<Amendment> skips(PublishedRuns published, RunProfile profile) {
        return Lists.filter(
                published.indexes().skipsFor(profile), skip -> wish.index() == null || names.contains(skip.index()));
    }

    private List<String> fromTables(String query, RunProfile profile, Optional<Billing> billing) {
        require(names.size() == 1, "Say with --index which of " + names + " the query is for.");
        String name = names.getFirst();
        List<Indexes.Entry> held = Lists.filter(before.indexes().entriesOf(name), entry -> entry.claims() != null);
        // A query without an input fixes the types. They can be mended while no other run has claims.
        boolean typesAreOpen = held.stream()
                .allMatch(entry ->
                        entry.origin() == Indexes.Origin.ADOPTED && entry.run().equals(only));
        Target target = billing.stream()
                .flatMap(bound -> bound.pipeline().indexes().stream())
                .filter(index -> index.name().equals(name))
                .map(Target::new)
                .findFirst()
                .orElse(new Target(
                        name,
                        declared.indexes().getOrDefault(name, List.of()),
                        typesAreOpen ? List.of() : before.indexes().columnsOf(name)));
        List<Run> runs = only == null
                ? Lists.filter(before.indexes().lacking(profile, name), run -> run.retention() == Retention.KEPT)
                : Lists.filter(List.of(only), run -> !keepsItsClaims(run, name));
        return builder.adopt(target, Lists.map(runs, run -> builder.ofTables(run, query)), request);
    }

    private void fromInput(Run run) {
        Instant admitted = Instant.ofEpochMilli(run.admittedAtMillis());
        requireItsVariables(run);
        Pipeline pipeline = builder.bind(request, admitted);
        for (UniqueIndex index : Lists.filter(
                pipeline.indexes(), each -> names.contains(each.name()) && !keepsItsClaims(run, each.name()))) {
            if (index.constantKeys() != null && pipeline.claimed().isEmpty()) {
                builder.publisher().amend(List.of(new Amendment.Adopted(run.key(), index.claims())));
                continue;
            }
            require(
                    Planning.publishedPaths(pipeline.sources()).isEmpty(),
                    "%s reads published/, which has changed since run '%s', so its input does not tell what it billed. Use --from."
                            .formatted(request.file(), run.key()));
            requireItsInput(run, InputRecord.pinnedFiles(pipeline.sources()));
            warnings.addAll(builder.adopt(
                    new Target(index),
                    List.of(AdoptionSql.ofInput(run.key(), request.file(), request.sql(), index.name(), admitted)),
                    request));
        }
    }

    /** What a run has claimed itself is exact, so nothing takes its place until it is lost or forgotten. */
    private boolean keepsItsClaims(Run run, String index) {
        boolean keeps = before.indexes().entriesOf(index).stream()
                .filter(entry -> entry.run().equals(run) && entry.origin() == Indexes.Origin.DECLARED)
                .anyMatch(entry ->
                        builder.admission().checks.areWhole(run.key(), Objects.requireNonNull(entry.claims())));
        if (keeps) {
            warnings.add("Run '%s' keeps its own claims in %s, which are whole.".formatted(run.key(), index));
        }
        return keeps;
    }

    private void requireItsVariables(Run run) {
        Night night = run.profile().night();
        if (night == null) {
            warnings.add(
                    ("The release of run '%s' kept too little to check this input and these variables. They are right"
                                    + " if repeating that key with them and its old SQL returns its result.")
                            .formatted(run.key()));
            return;
        }
        SortedMap<String, String> given =
                new Variables(Wording.variablesRead(request.sql(), request.variables())).hashes();
        given.forEach((name, hash) -> require(
                night.variables().getOrDefault(name, hash).equals(hash),
                "Run '%s' had another value of the variable %s.".formatted(run.key(), name)));
        require(
                night.timeZone().equals(request.timeZone()),
                "Run '%s' had the --time-zone %s.".formatted(run.key(), night.timeZone()));
    }

    private void requireItsInput(Run run, SortedMap<String, PinnedFile> pinned) {
        if (run.profile().night() == null) {
            // A ledger that was rebuilt from the warehouse has no figures.
            String figures = run.result().summary();
            long files = figures.isEmpty()
                    ? pinned.size()
                    : Json.TEXT.readValue(figures, RunStatus.Figures.class).inputFiles();
            require(
                    files == pinned.size(),
                    "Run '%s' read %d file(s), and this input has %d.".formatted(run.key(), files, pinned.size()));
            return;
        }
        InputVersions versions = new InputVersions(
                services.warehouse().records(), services.planning().inputOf(request, builder.scheduler()));
        Map<String, Long> read = new TreeMap<>();
        InputVersions.storedRecordOf(versions.records(), run)
                .ifPresent(record -> record.files().forEach(file -> read.put(file.path(), file.bytes())));
        Stream.concat(read.keySet().stream(), pinned.keySet().stream())
                .filter(path -> !Optional.ofNullable(pinned.get(path))
                        .map(PinnedFile::bytes)
                        .equals(Optional.ofNullable(read.get(path))))
                .findFirst()
                .or(() -> versions.changedSince(run, pinned))
                .ifPresent(path -> {
                    throw mistake("%s is not the input of run '%s': the file %s differs, or is only in one of them."
                            .formatted(request.input(), run.key(), path));
                });
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw mistake(complaint);
        }
    }

    private static ReckonException mistake(String complaint) {
        return new ReckonException(ReckonException.Kind.USAGE, complaint);
    }
}
