package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.delivery.Delivery;
import reckon.input.folders.KeyFolders;
import reckon.input.format.AgreedFile;
import reckon.input.format.FaultyFiles;
import reckon.input.format.FaultyFiles.Fault;
import reckon.input.format.FolderKeys;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Machines;
import reckon.input.store.Glob;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;

/**
 * Which files a run has: those that its sites list now, or those to which an earlier listing keeps it. Its lock guards all of the
 * run's {@link Catalog}.
 */
public final class RunInput {
    private final Machines machines;
    private final InputSite shared;
    private final String input;
    private final Surveys surveying;
    private final RunListing listing = new RunListing();
    private @Nullable Set<String> wanted;
    private Optional<AdmittedListing> admitted = Optional.empty();
    private volatile @Nullable NavigableSet<String> admittedPaths;
    private Supplier<Collection<String>> earlierInput = List::of;
    private Optional<Future<Disputes>> disputes = Optional.empty();
    private volatile boolean trustsGuesses;
    private final List<List<Fault>> faults = new CopyOnWriteArrayList<>();

    /** By source, the files in key folders that checksums name and that have not come. A filter may rule those out. */
    private final Map<SourceSpec, List<Unreadable>> absent = new ConcurrentHashMap<>();

    /** Excluded files that checksums or a table name, whether or not they are there. */
    private final Set<String> leftOut = ConcurrentHashMap.newKeySet();

    RunInput(Machines machines, InputSite shared, String input) {
        this.machines = machines;
        this.shared = shared;
        this.input = input;
        this.surveying = new Surveys(machines, shared);
    }

    String root() {
        return input;
    }

    InputSite shared() {
        return shared;
    }

    Surveys surveys() {
        return surveying;
    }

    /** Takes the listing of a run's first plan. No file that came later is opened or judged. */
    public synchronized void keepTo(Set<String> paths) {
        wanted = Set.copyOf(paths);
    }

    /** Has the sources choose among what {@link Catalog#list} found, and refuses one whose files have changed since. */
    public synchronized void keepWithin(AdmittedListing first) {
        admitted = Optional.of(first);
        admittedPaths = first.paths();
    }

    /** @param paths by machine, those of its copies that the first plan has pinned */
    public synchronized void keepToCopies(Map<String, Set<String>> paths) {
        machines.keepToCopies(paths);
    }

    /** For a request that repeats or rebuilds a run, which a release with fewer doubts may have admitted. */
    public void trustGuesses() {
        trustsGuesses = true;
    }

    boolean trustsGuesses() {
        return trustsGuesses;
    }

    /** Tells which files the key's run has pinned, if it has one. */
    public synchronized void recall(Supplier<Collection<String>> paths) {
        earlierInput = paths;
    }

    public synchronized Supplier<Collection<String>> earlierInput() {
        Set<String> first = wanted;
        return first == null ? earlierInput : () -> first;
    }

    boolean runExists() {
        return !earlierInput().get().isEmpty();
    }

    /** Shares with other admissions which copies were seen to differ. Their record is fetched beside the survey. */
    public synchronized void remember(Disputes known) {
        if (machines.count() > 0) {
            disputes = Optional.of(Parallel.start("disputes", () -> {
                known.recall();
                return known;
            }));
        }
    }

    /** Returns the refusal, whose cause does not outlive the binder. */
    ReckonException noted(ReckonException refusal) {
        Optional.of(FaultyFiles.behind(refusal)).filter(some -> !some.isEmpty()).ifPresent(faults::add);
        return refusal;
    }

    /** The damaged or doubled files for which the run was refused in these words. */
    public List<Fault> faultsBehind(ReckonException refusal) {
        return faults.stream()
                .filter(some -> String.valueOf(refusal.getMessage())
                        .contains(some.getFirst().message()))
                .findFirst()
                .orElse(List.of());
    }

    /** How long the machines took for the first survey, in words. Empty if there was none. */
    public synchronized String account() {
        surveying.finishRound();
        return machines.account();
    }

    /** @param folders if only these are to be listed */
    SurveyRequest requestFor(SourceSpec spec, @Nullable List<String> folders) {
        return new SurveyRequest(input, spec).within(folders).keptTo(wanted == null ? admittedPaths : wanted);
    }

    Survey surveyOfAllFolders(SourceSpec spec) {
        return shared.survey(new SurveyRequest(input, spec).keptTo(admittedPaths));
    }

    /** Empty if all of its files are to be listed, whatever rows are wanted. */
    public Optional<KeyFolders> keyFoldersOf(SourceSpec spec) {
        return Optional.of(spec)
                .filter(_ -> !isOnMachines(spec) && KeyFolders.mayHave(spec))
                .map(_ -> new KeyFolders(shared, input, spec, admittedPaths, this::runExists));
    }

    /** Begins their surveys side by side. */
    synchronized void begin(List<SurveyRequest> requests) {
        List<SurveyRequest> ofMachines = Lists.filter(requests, request -> isOnMachines(request.spec()));
        Lists.filter(requests, request -> !isOnMachines(request.spec())).forEach(surveying::begin);
        if (!ofMachines.isEmpty()) {
            surveying.beginRound(ofMachines);
        }
    }

    /** @param turn spreads the samples of one source over the machines that have its files */
    Sample sample(SourceSpec spec, SampleRequest request, int turn) {
        return isOnMachines(spec) ? machines.sample(request, turn) : shared.sample(request);
    }

    /** The files that the surveys give a source, which join the run's listing. */
    List<AgreedFile> settle(SurveyRequest request, SortedMap<String, Survey> bySite, Predicate<String> needed) {
        SourceSpec spec = request.spec();
        disputes.filter(_ -> isOnMachines(spec)).map(Parallel::await).ifPresent(known -> known.check(input, bySite));
        List<String> holders = isOnMachines(spec) ? List.copyOf(bySite.keySet()) : List.of();
        List<AgreedFile> found = AgreedFile.of(List.copyOf(bySite.values()), holders);
        List<Survey> surveys = withAbsentFilesNoted(spec, List.copyOf(bySite.values()), found);
        // An absent file, or a path that is none of the source's, shows an incomplete delivery. A run that exists must
        // have its repeat answered.
        List<Glob> globs = Glob.allOf(spec);
        AgreedFile.requireReadable(
                found,
                surveys,
                holders,
                copy -> globs.stream().anyMatch(glob -> glob.matches(copy.path()))
                        ? needed.test(copy.path()) && !(copy.isAbsent() && runExists())
                        : !runExists(),
                path -> spec instanceof SourceSpec.Files && globs.stream().anyMatch(glob -> glob.matches(path)));
        admitted.ifPresent(first -> first.requireUnchangedIn(found, RunListing.searchedBy(request)));
        listing.add(request, found);
        requireMatches(globs, found);
        return found;
    }

    /** The surveys without the absent files that are excluded, or on which only the pipeline's filters can decide. */
    private List<Survey> withAbsentFilesNoted(SourceSpec spec, List<Survey> surveys, List<AgreedFile> found) {
        Predicate<String> excluded = Glob.excludedBy(Mounts.of(input));
        SortedMap<String, Unreadable> keyed = new TreeMap<>();
        List<Survey> rest = new ArrayList<>();
        for (Survey survey : surveys) {
            List<Unreadable> others = new ArrayList<>();
            for (Unreadable file : survey.unreadable()) {
                if (file.isAbsent() && excluded.test(file.path())) {
                    leftOut.add(file.path());
                } else if (file.isAbsent()
                        && !found.isEmpty()
                        && !FolderKeys.keysOf(file.path()).isEmpty()) {
                    keyed.put(file.path(), file);
                } else {
                    others.add(file);
                }
            }
            rest.add(new Survey(survey.files(), survey.layouts(), others));
        }
        if (!keyed.isEmpty()) {
            found.forEach(file -> keyed.remove(file.file().path()));
        }
        absent.put(spec, List.copyOf(keyed.values()));
        return rest;
    }

    /** Those in key folders, after the source has been pinned or listed. A run that exists must have its repeat answered. */
    public synchronized List<Unreadable> absentFrom(SourceSpec spec) {
        List<Unreadable> all =
                admitted.map(first -> first.absentFrom(spec)).orElseGet(() -> absent.getOrDefault(spec, List.of()));
        return all.isEmpty() || (admitted.isEmpty() && runExists()) ? List.of() : all;
    }

    void noteLeftOut(String path) {
        leftOut.add(path);
    }

    /**
     * Refuses an exclusion without a wildcard that names nothing, once all sources are pinned or listed. A run that exists was
     * admitted with its exclusions.
     */
    public synchronized void requireExclusionsToName(Delivery delivery) {
        List<String> idle = admitted.isPresent() || trustsGuesses ? List.of() : delivery.idleExclusions(leftOut);
        if (!idle.isEmpty() && !runExists()) {
            throw new ReckonException(
                    USAGE,
                    ("--exclude names %s, but nothing under %s has that path, and no list names it. Give the whole path, relative to"
                                    + " --input. If the file is gone, drop the option, and if it comes only on some nights, use a wildcard.")
                            .formatted(
                                    String.join(" and ", idle), Mounts.of(input).input()));
        }
    }

    /** A survey that has met other files than the run has is made again, since all of its files have had a say in it. */
    SortedMap<String, Survey> surveyAsListed(SurveyRequest request) {
        SortedMap<String, Survey> bySite = survey(request);
        if (listing.isApart(request)
                && bySite.values().stream()
                        .allMatch(survey -> survey.unreadable().isEmpty())) {
            return bySite;
        }
        Set<String> met = new HashSet<>();
        for (Survey survey : bySite.values()) {
            survey.files().forEach(file -> met.add(file.path()));
            Lists.filter(survey.unreadable(), file -> !file.isAbsent()).forEach(file -> met.add(file.path()));
        }
        Set<String> listed = listing.pathsOf(request, met);
        if (listed.equals(met)) {
            return bySite;
        }
        // The second survey does not judge what lies beside the files.
        List<Glob> globs = Glob.allOf(request.spec());
        Predicate<Unreadable> isEvidence = file -> file.isAbsent()
                || (!file.path().isEmpty() && globs.stream().noneMatch(glob -> glob.matches(file.path())));
        SortedMap<String, Survey> again = new TreeMap<>(survey(request.keptTo(listed)));
        bySite.forEach((site, first) -> again.computeIfPresent(
                site, (_, second) -> second.after(Lists.filter(first.unreadable(), isEvidence))));
        return again;
    }

    private SortedMap<String, Survey> survey(SurveyRequest request) {
        return isOnMachines(request.spec())
                ? surveying.ofMachines(request)
                : new TreeMap<>(Map.of("", surveying.ofShared(request)));
    }

    /** Every node can read a mount. */
    boolean isOnMachines(SourceSpec spec) {
        if (machines.count() == 0 || spec.published()) {
            return false;
        }
        int mounted = Lists.filter(spec.globs(), Mounts.of(input)::has).size();
        if (mounted > 0 && mounted < spec.globs().size()) {
            throw new ReckonException(
                    USAGE,
                    "Of " + spec.globs()
                            + ", some are mounted and some on the workers' own disks. Read them apart, and add UNION ALL.");
        }
        return mounted == 0;
    }

    private void requireMatches(List<Glob> globs, List<AgreedFile> files) {
        for (Glob glob : globs) {
            // The first plan has not pinned the files that a glob found only as links to others.
            if (files.stream()
                    .noneMatch(file -> globs.size() == 1
                            || wanted != null
                            || glob.matches(file.file().path()))) {
                Mounts mounts = Mounts.of(input);
                String where = machines.count() == 0 || mounts.has(glob.prefix())
                        ? ""
                        : " on any of the " + machines.count() + " machines";
                throw new ReckonException(
                        USAGE,
                        "No file matches '" + glob + "' under " + mounts + where
                                + ". Names that start with . or _ are skipped unless the path spells them out.",
                        new NoSuchFileException(input));
            }
        }
    }
}
