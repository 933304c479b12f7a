package reckon.input.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.input.Database;
import reckon.input.delivery.Copies;
import reckon.input.delivery.Links;
import reckon.input.folders.HivePartitions;
import reckon.input.folders.KeyFolders;
import reckon.input.folders.KeyTypes;
import reckon.input.format.AgreedFile;
import reckon.input.format.FileFormat;
import reckon.input.format.Layout;
import reckon.input.format.LentTypes;
import reckon.input.format.ReadOptions;
import reckon.input.format.Settled;
import reckon.input.format.SharedFields;
import reckon.input.format.Survey;
import reckon.input.pin.Pins;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Glob;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;

/** A source of the input's files: which of its folders a run reads, and what was found in them. Any thread may call it. */
public final class FileSource implements RunSource {
    /** @param delivered its files, as the sites described them */
    record Admitted(
            Source source,
            List<AgreedFile> delivered,
            HivePartitions.Keys keys,
            Settled settled,
            UndeclaredColumns undeclared) {}

    private final SourceSpec spec;
    private final RunInput input;
    private final Database database;
    private volatile Map<String, Type> keyTypes = Map.of();
    private volatile Map<String, Set<String>> keyValues = Map.of();
    private volatile List<Source.Field> firstFields = List.of();
    private @Nullable List<String> folders;
    private @Nullable LentTypes lent;
    private boolean borrows = true;
    private volatile @Nullable Admitted last;
    private boolean isPinned;

    FileSource(SourceSpec spec, RunInput input, Database database) {
        this.spec = spec;
        this.input = input;
        this.database = database;
    }

    SurveyRequest request() {
        return input.requestFor(spec, folders);
    }

    /** Takes the types of the folders' keys, and those that were lent, from the run's first plan. */
    void keepTypesOf(Source first) {
        keyTypes = keyTypes().detectedIn(first);
        firstFields = first.fields();
    }

    public KeyTypes keyTypes() {
        return new KeyTypes(new ReadOptions(spec, database));
    }

    /** Has it pinned anew, with keys whose types also hold these values. */
    public void typeKeys(Map<String, Set<String>> values) {
        synchronized (input) {
            keyValues = Map.copyOf(values);
            isPinned = false;
        }
    }

    /**
     * Forgets what was pinned. Without folders, it has them all.
     *
     * @param read the stored columns that need a type, even if these folders give them none
     */
    public void keepToFolders(Optional<List<String>> some, List<String> read) {
        synchronized (input) {
            lent = borrows && some.isPresent() && !spec.format().isText()
                    ? new LentTypes(
                            Lists.map(read, Layout::keyOf),
                            firstFields,
                            () -> input.surveyOfAllFolders(spec),
                            input::runExists)
                    : null;
            folders = some.orElse(null);
            isPinned = false;
        }
    }

    boolean hasBorrowed() {
        return lent != null && lent.wasAsked();
    }

    void stopBorrowing() {
        borrows = false;
    }

    /** Whether the folders to which it is kept hold none of its files. It must have been foreseen. */
    public boolean findsNothing() {
        synchronized (input) {
            Survey survey = input.surveys().ofShared(request());
            List<Glob> globs = Glob.allOf(spec);
            return survey.files().isEmpty()
                    && survey.unreadable().stream()
                            .noneMatch(file -> file.path().isEmpty()
                                    || (!file.isAbsent()
                                            && globs.stream().anyMatch(glob -> glob.matches(file.path()))));
        }
    }

    /** As it would be with this file alone, and the types that its keys have by now. Nothing is pinned. */
    public Source example(String path) {
        try (Catalog apart = Catalog.shared(input.shared(), input.root(), "")) {
            FileSource one =
                    apart.files(new SourceSpec.Files(spec.format(), List.of(Glob.escape(path)), spec.options()));
            one.keyValues = keyValues;
            one.keyTypes = keyTypes;
            Source alone = apart.pin(one.spec);
            return new Source(spec, alone.fields(), alone.files(), alone.pinning());
        }
    }

    /** Of all folders, a readable file for each choice of columns and of the keys' types. Nothing is pinned. */
    public List<String> unlikeFiles() {
        KeyTypes types = keyTypes();
        return Lists.map(
                Lists.grouped(
                        input.surveyOfAllFolders(spec).files(),
                        file -> List.of(file.layout(), types.kindOf(KeyFolders.folderOf(file.path())))),
                alike -> alike.getLast().path());
    }

    /** @param first the survey of its first file alone */
    Source preview(Survey first) {
        ReadOptions options = new ReadOptions(spec, database);
        List<AgreedFile> files = AgreedFile.of(List.of(first), List.of());
        List<Source.Field> keys = HivePartitions.fieldsOf(files, options);
        List<Source.Field> fields = SharedFields.of(files, List.of(first), keys, options);
        return new Source(spec, fields, List.of(), new Pinning.Outline(guessesIntegers(files, fields, keys, options)));
    }

    @Override
    public Source pin(Expr filter) {
        return admitted().source;
    }

    Settled settled() {
        return admitted().settled;
    }

    @Override
    public boolean isPinned() {
        return isPinned;
    }

    /** Empty if it has never been pinned. */
    Optional<Admitted> lastAdmitted() {
        return Optional.ofNullable(last);
    }

    @Override
    public List<AgreedFile> examples() {
        return lastAdmitted()
                .map(found -> Lists.filter(AgreedFile.examples(found.delivered), AgreedFile::hasRows))
                .orElse(List.of());
    }

    private Admitted admitted() {
        if (!isPinned) {
            try {
                last = admit();
            } catch (ReckonException refusal) {
                throw input.noted(refusal);
            }
            isPinned = true;
        }
        return Objects.requireNonNull(last);
    }

    private Admitted admit() {
        ReadOptions options = new ReadOptions(spec, database);
        SortedMap<String, Survey> bySite = input.surveyAsListed(request());
        Links links = new Links(input.settle(request(), bySite, _ -> true));
        List<AgreedFile> files = links.files();
        Copies.refusePacked(files);
        HivePartitions.refuseHiddenKeys(files, spec);

        List<AgreedFile> keyed = HivePartitions.deciding(files);
        Map<String, Set<String>> others = valuesWithoutRows(files);
        List<Source.Field> partitions =
                Lists.map(HivePartitions.fieldsOf(keyed, others, options), key -> KeyTypes.retyped(key, keyTypes));
        HivePartitions.Keys keys = HivePartitions.Keys.of(partitions, options);
        links.requireOneValue(keys);

        List<Source.Field> fields =
                SharedFields.of(files, List.copyOf(bySite.values()), partitions, options, Optional.ofNullable(lent));
        Settled settled = FileFormat.of(spec.format()).settle(files, fields, options, input.trustsGuesses());
        List<AgreedFile> pinned = settled.files();
        Pinning pinning = new Pinning.Delivered(
                Pins.indexOf(pinned, options, !partitions.isEmpty()),
                settled.guessed().map(Hints::whyText).orElse(List.of()),
                guessesIntegers(files, fields, partitions, options));
        return new Admitted(
                new Source(spec, fields, Lists.map(pinned, AgreedFile::file), pinning),
                files,
                keys,
                settled,
                new UndeclaredColumns(
                        options, settled.guessed(), HivePartitions.guessesOf(keyed, others, partitions, options)));
    }

    private boolean guessesIntegers(
            List<AgreedFile> files, List<Source.Field> fields, List<Source.Field> keys, ReadOptions options) {
        return !input.trustsGuesses() && UndeclaredColumns.guessIntegers(files, fields, keys, options);
    }

    /** The keys' values in folders that add no row: those of empty files, and those that are ruled out. */
    private Map<String, Set<String>> valuesWithoutRows(List<AgreedFile> files) {
        Map<String, Set<String>> values = KeyTypes.valuesIn(files.stream()
                .filter(file -> !file.hasRows())
                .map(file -> KeyFolders.folderOf(file.file().path()))
                .toList());
        keyValues.forEach(
                (key, more) -> values.computeIfAbsent(key, _ -> new HashSet<>()).addAll(more));
        return values;
    }
}
