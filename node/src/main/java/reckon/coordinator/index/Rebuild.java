package reckon.coordinator.index;

import static reckon.coordinator.index.AdoptionRequest.mistake;
import static reckon.coordinator.index.AdoptionRequest.require;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.coordinator.admission.RunDigest;
import reckon.coordinator.admission.Variables;
import reckon.coordinator.planning.EarlierInput;
import reckon.coordinator.records.InputVersions;
import reckon.iceberg.scan.IcebergTables;
import reckon.input.delivery.PinnedCopies;
import reckon.ledger.Indexes;
import reckon.ledger.Run;
import reckon.plan.Column;
import reckon.plan.Json;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.Pipeline;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Spelling;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexUse;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;
import reckon.sql.Sql;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.ClaimedKeys;
import reckon.sql.index.Declarations;
import reckon.sql.index.KeyOrigins;
import reckon.sql.lower.Clock;
import reckon.sql.script.Wording;
import reckon.sql.text.Fragment;

/**
 * Computes a run's claims from its old input, and proves what it can: the input, the variables and the tables must be
 * the run's. It blocks.
 *
 * @param warnings gets what could not be proved
 */
record Rebuild(ClaimBuilder builder, PipelineRequest request, boolean unverified, Collection<String> warnings) {
    void adopt(Run run, List<String> names) {
        List<String> more =
                Lists.filter(excludedBy(run), glob -> !request.exclude().contains(glob));
        new Rebuild(builder, more.isEmpty() ? request : request.excluding(more), unverified, warnings)
                .adoptFromItsFiles(run, names);
    }

    /** Up to release 0.18.0 only the record had them. A damaged one is reported when the input is checked against it. */
    private List<String> excludedBy(Run run) {
        Night night = run.profile().night();
        if (night != null && !night.excluded().isEmpty()) {
            return night.excluded();
        }
        try {
            return EarlierInput.ifKept(builder.warehouse().records(), run)
                    .map(record -> Mounts.of(record.root()).excluded())
                    .orElse(List.of());
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return List.of();
        }
    }

    private void adoptFromItsFiles(Run run, List<String> names) {
        Instant admitted = Instant.ofEpochMilli(run.admittedAtMillis());
        requireItsVariables(run);
        PastView past = PastView.of(run, builder);
        Pipeline pipeline = builder.bind(request, admitted, past::shownBy);
        // A restore loses a night's tables and records with its claims. Its very request needs none of them as proof.
        boolean isProved = isItsVeryRequest(run, pipeline.sources()) && dependsOnlyOnItsRequest(pipeline, past);
        requireItsSnapshots(run, pipeline.sources());
        Optional<String> doubt = doubtAboutWhatItRead(run, pipeline, names);
        if (doubt.isPresent() && !PastView.isThere(run, builder)) {
            goOnWithout(doubt.get() + " So this pipeline may choose other rows than it billed.");
        }
        Consumer<String> onOtherCount = complaint -> {
            require(doubt.isPresent() && isItsVeryRequest(run, pipeline.sources()), complaint + adviceOn(past.gone()));
            goOnWithout(complaint + " " + doubt.orElseThrow());
        };
        new Rebuild(builder, request, unverified || isProved, warnings).adopt(run, names, pipeline, past, onOtherCount);
    }

    private static String adviceOn(List<Run> gone) {
        return gone.isEmpty()
                ? ""
                : (" It read runs that are gone, such as '%s'. In a copy of the SQL, put what they held in place of their"
                                + " path: claimed('INDEX') for the keys that they billed, or else VALUES.")
                        .formatted(gone.getLast().key());
    }

    /** An equal count of keys settles no such doubt, since one row can take the place of another. */
    private Optional<String> doubtAboutWhatItRead(Run run, Pipeline pipeline, List<String> indexes) {
        Map<String, String> tables =
                new TreeMap<>(Declarations.of(request.file(), request.sql()).indexedTables());
        tables.keySet().retainAll(indexes);
        List<Integer> readers = ClaimedKeys.linesOfReaders(request.sql());
        KeyOrigins origins = new KeyOrigins(pipeline.steps());
        return doubtAboutClaimed(run)
                .filter(_ -> tables.values().stream().anyMatch(table -> origins.restsOn(table, readers)));
    }

    private Optional<String> doubtAboutClaimed(Run run) {
        return builder
                .planner()
                .requests()
                .visibleRuns(request.project())
                .indexes()
                .amendedBefore(run)
                .reversed()
                .stream()
                .findFirst()
                .map(latest ->
                        ("Run '%s' may have read other claims than there are now, since earlier runs such as '%s' were"
                                        + " adopted or forgotten. Build again those that were forgotten after it ran, oldest first,"
                                        + " and forget those that it ran without.")
                                .formatted(run.key(), latest));
    }

    private void adopt(Run run, List<String> names, Pipeline pipeline, PastView past, Consumer<String> onOtherCount) {
        requireItsInput(run, pipeline.sources());
        for (UniqueIndex index : Lists.filter(pipeline.indexes(), each -> names.contains(each.name()))) {
            boolean isConstant =
                    index.constantKeys() != null && pipeline.claimed().isEmpty();
            if (isConstant && unrecordedVariables(run).isEmpty()) {
                new ConstantClaims(builder, request).adopt(Map.of(run.key(), Claims.of(index)));
            } else {
                build(run, pipeline, index, past, onOtherCount);
            }
        }
    }

    private void build(Run run, Pipeline pipeline, UniqueIndex index, PastView past, Consumer<String> onOtherCount) {
        String indexed =
                Declarations.of(request.file(), request.sql()).indexedTables().getOrDefault(index.name(), "");
        require(
                !new KeyOrigins(pipeline.steps()).picksByChance(indexed),
                "The rows of %s are picked at random, so the input does not tell what run '%s' billed. Use --from."
                        .formatted(indexed, run.key()));
        Set<String> changed = past.changedStepsOf(pipeline);
        if (changed.contains(indexed)) {
            String loss = "The table %s reads under published/ what run '%s' did not read, or what is gone since."
                    .formatted(indexed, run.key());
            // A run's recorded count of keys is then all that could show a difference.
            require(run.profile().use().declared().contains(index.name()), loss + " Use --from.");
            goOnWithout(loss);
        }
        StringBuilder preamble = new StringBuilder(asItRan(run, 0));
        List<String> compared = new ArrayList<>();
        var target = new ClaimBuilder.Target(index);
        boolean comparesKeys = false;
        for (String table : Lists.filter(tablesOf(run), name -> !name.equals(RunProfile.REJECTS_TABLE))) {
            if (!past.gone().isEmpty() && changed.contains(table) && !changed.contains(indexed)) {
                warnings.add("The table %s is not compared, since a run that it read is gone.".formatted(table));
                continue;
            }
            List<Column> columns = comparable(run, table, pipeline);
            if (!columns.isEmpty()) {
                preamble.append(AdoptionSql.comparison(
                        run.shortKey(), table, columnsOf(table, pipeline), columns, compared.size()));
                compared.add(table);
                comparesKeys |= Spelling.same(table, indexed)
                        && Lists.map(columns, column -> column.name().toLowerCase(Locale.ROOT))
                                .containsAll(target.names());
            }
        }
        if (compared.isEmpty()
                && !(run.profile().use().declared().contains(index.name())
                        && dependsOnlyOnItsRequest(pipeline, past))) {
            goOnWithout("Run '%s' has no table left that this pipeline's can be compared with.".formatted(run.key()));
        }
        var keys = new AdoptionSql.Keys(run.key(), preamble.toString(), AdoptionSql.select(target.names(), indexed));
        KeyTrials trials = new KeyTrials(builder, request, run, target);
        ClaimBuilder.Scene scene = trials.sceneOf(
                keys,
                past,
                pipeline,
                view -> new ClaimBuilder.Scene(
                        name -> seenBy(run, name, pipeline, past), view::shownBy, compared, onOtherCount));
        if (!comparesKeys && Clock.isMentioned(Fragment.of(request.sql())) && !past.knowsItsClock()) {
            trials.requireSameWithinItsMillisecond(keys, micros -> asItRan(run, micros), scene);
        }
        builder.adopt(target, Map.of(keys, index.columns()), request, scene);
    }

    private String asItRan(Run run, int microsLater) {
        Instant now = Instant.ofEpochMilli(run.admittedAtMillis()).plus(microsLater, ChronoUnit.MICROS);
        return AdoptionSql.asItRan(
                request.file(),
                request.sql(),
                now,
                Project.byShortName(request.project(), run.result().drawn()));
    }

    private IndexHistory seenBy(Run run, String name, Pipeline pipeline, PastView past) {
        Indexes indexes =
                builder.planner().requests().visibleRuns(request.project()).indexes();
        List<KeyColumn> columns = pipeline.indexes().stream()
                .filter(index -> index.name().equals(name))
                .map(UniqueIndex::columns)
                .findFirst()
                .orElse(indexes.columnsOf(name));
        // The claims of a run that is gone may stand in for its table. A run without the index billed regardless of
        // them.
        IndexUse use = run.profile().use();
        boolean isShown = use.claimed().contains(name)
                || (use.declared().contains(name) && !past.gone().isEmpty());
        return new IndexHistory(name, columns, isShown ? indexes.seenBy(run, name) : List.of(), null, List.of());
    }

    /** The columns that the pipeline and the run both give the table, without numbers and random values. */
    private List<Column> comparable(Run run, String table, Pipeline pipeline) {
        SortedMap<String, List<String>> drawn = new TreeMap<>(Spelling.ORDER);
        drawn.putAll(new KeyOrigins(pipeline.steps()).drawnOutputs());
        List<Column> old;
        try {
            old = builder.columnsOf(builder.ofTables(run, "FROM " + Sql.identifier(table)), request);
        } catch (ReckonException e) {
            goOnWithout(e);
            return List.of();
        }
        List<String> unmatched = new ArrayList<>(Lists.map(old, Column::name));
        List<Column> common = new ArrayList<>();
        for (Column column : columnsOf(table, pipeline)) {
            if (unmatched.removeIf(Spelling.like(column.name()))
                    && !drawn.getOrDefault(table, List.of()).contains(column.name())) {
                common.add(column);
            }
        }
        if (!unmatched.isEmpty()) {
            goOnWithout(
                    "This pipeline lacks %s (%s), which run '%s' published. Adopt with a copy of the SQL as it ran then, with the index added."
                            .formatted(table, String.join(", ", unmatched), run.key()));
        }
        return common;
    }

    private static List<Column> columnsOf(String table, Pipeline pipeline) {
        return pipeline.steps().stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT && Spelling.same(step.name(), table))
                .flatMap(step -> step.body().columns().stream())
                .toList();
    }

    private List<String> tablesOf(Run run) {
        try {
            return run.hasTables() ? builder.tablesOf(run) : List.of();
        } catch (ReckonException e) {
            goOnWithout(e);
            return List.of();
        }
    }

    private List<String> unrecordedVariables(Run run) {
        Night night = run.profile().night();
        return Wording.variablesRead(request.sql(), request.variables()).keySet().stream()
                .filter(name -> night == null || !night.variables().containsKey(name))
                .toList();
    }

    private void goOnWithout(ReckonException loss) {
        if (loss.kind() != ReckonException.Kind.DATA) {
            throw loss;
        }
        goOnWithout(String.valueOf(loss.getMessage()));
    }

    private void goOnWithout(String proof) {
        require(unverified, proof + " If you are sure of the SQL, the input and the variables, add --unverified.");
        warnings.add(proof);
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
        unrecordedVariables(run)
                .forEach(name ->
                        warnings.add("Run '%s' has not recorded the variable %s, so its value is taken on trust."
                                .formatted(run.key(), name)));
        given.forEach((name, hash) -> require(
                night.variables().getOrDefault(name, hash).equals(hash),
                "Run '%s' had another value of the variable %s.".formatted(run.key(), name)));
        require(
                night.timeZone().equals(request.timeZone()),
                "Run '%s' had the --time-zone %s.".formatted(run.key(), night.timeZone()));
    }

    /** The ledger's digest covers the SQL, the variables and each file's fingerprint, which has only parts of a large file. */
    private boolean isItsVeryRequest(Run run, List<Source> sources) {
        return run.digest().equals(RunDigest.of(request, InputRecord.filesOf(sources)))
                && sources.stream()
                        .filter(source -> !source.spec().published())
                        .allMatch(source -> PinnedCopies.largeAndWrittenAfter(source, run.admittedAtMillis())
                                .isEmpty());
    }

    /** Not so if its keys come from a run that is gone, or if it reads the clock, whose microseconds releases up to 0.13.0 used and did not keep. */
    private boolean dependsOnlyOnItsRequest(Pipeline pipeline, PastView past) {
        return !Clock.isMentioned(Fragment.of(request.sql()))
                && Declarations.of(request.file(), request.sql()).indexedTables().values().stream()
                        .noneMatch(past.changedStepsOf(pipeline)::contains);
    }

    /** Without its record, a table is read as it is now, and one row may have taken the place of another. */
    private void requireItsSnapshots(Run run, List<Source> sources) {
        for (Source source : Lists.filter(sources, each -> IcebergTables.followsItsTable(each.spec()))) {
            require(
                    EarlierInput.ifKept(builder.warehouse().records(), run).isPresent()
                            || isItsVeryRequest(run, sources)
                            || PastView.isThere(run, builder),
                    ("No record tells which snapshot of %s run '%s' read at %s. In a copy of the SQL, name the one that"
                                    + " was current then with snapshot_from_id, and add --unverified.")
                            .formatted(
                                    source.spec().globs().getFirst(),
                                    run.key(),
                                    Instant.ofEpochMilli(run.admittedAtMillis())));
        }
    }

    private void requireItsInput(Run run, List<Source> sources) {
        SortedMap<String, PinnedFile> pinned = InputRecord.pinnedFiles(sources);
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
        InputVersions versions = builder.planner().requests().versionsOf(request);
        Map<String, Long> read = new TreeMap<>();
        try {
            InputVersions.storedRecordOf(versions.records(), run)
                    .ifPresent(record -> record.files().forEach(file -> read.put(file.path(), file.bytes())));
        } catch (ReckonException e) {
            goOnWithout(e);
            return;
        }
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
}
