package reckon.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.RunFate;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/** Reads of the ledger as of the last applied entry. What they return never changes. */
public interface LedgerView {
    /** Empty until the first leader has chosen one. */
    String ledgerId();

    /** Every id that it has had, the present one last. */
    List<String> ledgerIds();

    /** That of the last {@link Command.BeginEra}, or 0. */
    int era();

    /** The number of the last decision that changed it. */
    long appliedIndex();

    /** The latest entry of its warehouse that this ledger has noted. Empty until it has taken one over. */
    Optional<WarehouseMark> warehouse();

    /** The latest run of a key. */
    Optional<Run> run(String key);

    /** The run that a repeat of the key attaches to. */
    default Optional<Run> unfailedRun(String key) {
        return run(key).filter(run -> run.state() != Run.State.FAILED);
    }

    Optional<Run> runById(String runId);

    /** Also one of the latest failed runs whose keys have run again. */
    Optional<Run> runEver(String runId);

    /** What a repeated {@link Command.Submit} is told, if its request need not be looked at again. */
    Optional<Reply> answerTo(String ticket, String key);

    boolean knowsSubmission(String ticket);

    /** Whether the submission was cancelled before it came to a run. */
    boolean isCancelled(String ticket);

    /** The key's submissions that have not come to a run or an end, oldest first. */
    List<Announcement> announced(String key);

    /** What {@link Command.Remember} has kept, for the latest requests. */
    Optional<String> remembered(String ticket);

    /** The latest run of every key, oldest first. */
    List<Run> runs();

    /** The failed ones that {@link #runEver} finds. */
    List<Run> failed();

    /** The ids of the failed runs that wait for {@link Command.ConfirmFailure}, oldest first. */
    List<String> unconfirmedFailures();

    /** In any state, oldest first. */
    List<Run> trials();

    /** The queued and running runs, oldest first. */
    List<Run> undecided();

    /** Each project has a queue of its own. Lower runs do not count, so one that is full of them keeps no higher run out. */
    default Optional<Reply.Refused> unlessRoomFor(Priority priority, String project) {
        List<Run> rivals = Lists.filter(
                undecided(),
                run -> !priority.isAbove(run.terms().priority())
                        && ownerOf(run.key()).equals(project));
        return rivals.size() < LedgerState.MAX_UNDECIDED_RUNS
                ? Optional.empty()
                : Optional.of(new Reply.Refused(
                        Reply.Reason.TOO_MANY_RUNS,
                        "the queue is full: %d runs of this priority or a higher one are queued or running"
                                .formatted(rivals.size())));
    }

    /** What a queued run waits for. Empty if its turn has come, and it only lacks a plan for what is published now. */
    Optional<String> obstacleOf(Run queued);

    /** The run that {@link #obstacleOf} names. */
    Optional<Run> runBefore(Run queued);

    /** The committed run that must be visible or void before this committed one may become either. */
    Optional<Run> commitBefore(String runId);

    /** The committed runs of one project, as {@code published/} shows them there once all are visible. */
    PublishedRuns published(String project);

    /** As {@link #published}, without the runs that are only committed. */
    PublishedRuns visible(String project);

    /** Of the run's project. */
    default PublishedRuns publishedBeside(Run run) {
        return published(run.profile().project());
    }

    /** Of the runs outside all projects, for tests. A rule that used it would overlook a project's runs. */
    default PublishedRuns published() {
        return published(Project.NONE);
    }

    /** Those outside all projects, and then each project's. */
    default Stream<PublishedRuns> publishedAnywhere() {
        return Stream.concat(Stream.of(Project.NONE), projects().stream().map(Project::name))
                .map(this::published);
    }

    /** Oldest first within each project. */
    default List<Run> committedAnywhere() {
        return publishedAnywhere().flatMap(runs -> runs.all().stream()).toList();
    }

    /** By name. */
    List<Project> projects();

    Optional<Project> project(String name);

    /** Whether it is a project's name, or {@link Project#NONE}. */
    default boolean isPlace(String project) {
        return project.isEmpty() || project(project).isPresent();
    }

    /** The project that owns a key or a series, or {@link Project#NONE}. */
    default String ownerOf(String fullName) {
        return project(Project.namedBy(fullName)).map(Project::name).orElse(Project.NONE);
    }

    /** All that were made to the unique indexes, oldest first. */
    List<Amendment.Batch> amendments();

    /** Empty until the workers have read a published run's files. */
    Optional<RunCheck> checkOf(String runId);

    /** The speeds and losses that the cluster has seen in its runs. */
    Measurements measurements();

    /** By the name of each recent machine, roughly when a leader last saw a worker of it. */
    SortedMap<String, Long> machines();

    /** By name, with those that are revoked. */
    List<Token> tokens();

    /** The latest submissions of each project that were turned away, oldest first. */
    List<Refusal> refusals();

    /** Present while the run is queued, running or committed. */
    Optional<Execution> execution(String runId);

    /** The committed runs that are not known to be visible, in the order of their commits. */
    List<Publication> unpublished();

    /** Present if a committed run's files are lost. */
    Optional<Remake> remake(String runId);

    /** The committed runs whose files are being made again. */
    List<Run> remaking();

    /** The last number of every series that may have been shown. */
    SortedMap<String, Long> series();

    /** Where the series will stand once the committed runs are visible. */
    default SortedMap<String, Long> committedSeries() {
        SortedMap<String, Long> ends = new TreeMap<>(series());
        unpublished()
                .forEach(run -> run.receipt().seriesEnds().forEach((name, end) -> ends.merge(name, end, Math::max)));
        return ends;
    }

    /** As {@link #committedSeries}, of one project alone. */
    default SortedMap<String, Long> committedSeriesIn(String project) {
        SortedMap<String, Long> ends = ownedBy(project, series());
        unpublished()
                .forEach(run -> ownedBy(project, run.receipt().seriesEnds())
                        .forEach((name, end) -> ends.merge(name, end, Math::max)));
        return ends;
    }

    /** As {@link #committedSeries}, of one series. Empty if it does not exist. */
    default Optional<Long> committedEndOf(String name) {
        return Stream.concat(
                        Stream.of(series()),
                        unpublished().stream().map(run -> run.receipt().seriesEnds()))
                .flatMap(ends -> Stream.ofNullable(ends.get(name)))
                .max(Comparator.naturalOrder());
    }

    /** A copy with those series that the project owns. */
    default SortedMap<String, Long> ownedBy(String project, SortedMap<String, Long> series) {
        // The character 0 follows the slash.
        SortedMap<String, Long> own =
                new TreeMap<>(project.isEmpty() ? series : series.subMap(project + "/", project + "0"));
        own.keySet().removeIf(name -> !ownerOf(name).equals(project));
        return own;
    }

    /**
     * If ledger and warehouse have both gone back in time, only a caller still knows of the numbers that were given since.
     * It may have read them from a run that is visible and not yet called published, so committed numbers count. A void run
     * returns those, so a run is judged again at its turn and at its commit.
     */
    default Optional<Reply.Refused> unlessReached(Map<String, Long> lastSeen) {
        return lastSeen.entrySet().stream()
                .filter(seen -> committedEndOf(seen.getKey()).orElse(0L) < seen.getValue())
                .min(Map.Entry.comparingByKey())
                .map(seen -> new Reply.Refused(
                        Reply.Reason.SERIES_MOVED,
                        ("Series '%s' has not reached %d, which --last-seen names, so numbers would repeat. If this cluster"
                                        + " was restored from an older backup, restore a later one, or pass over those"
                                        + " numbers with `reckon series advance %1$s %2$d`.")
                                .formatted(seen.getKey(), seen.getValue())));
    }

    /** Names this ledger and its warehouse since their last recovery, as a project sees them. */
    default String lineage(String project) {
        return warehouse().map(mark -> mark.warehouseId() + "." + mark.epoch()).orElse("") + "." + ledgerId() + "."
                + project;
    }

    /**
     * A client chooses its notes and its {@link Terms#lastSeen} by what it was told before it submitted. That counts only in the
     * lineage which told it. The repeat of a key's run draws no number.
     */
    default Optional<Reply.Refused> unlessComparedHere(String key, @Nullable String comparedWith) {
        return comparedWith == null
                        || comparedWith.equals(lineage(ownerOf(key)))
                        || unfailedRun(key).isPresent()
                ? Optional.empty()
                : Optional.of(
                        new Reply.Refused(
                                Reply.Reason.COMPARED_ELSEWHERE,
                                "the cluster has been recovered, or is another one, since this client compared its notes with it"));
    }

    /** The receipts of runs that this ledger never committed, or never retired. While there are any, nothing may be admitted. */
    List<Receipt> unknownOf(List<Receipt> receipts);

    /** Safe to act on even when this view is stale, once it is secured, since a run that it has not heard of is open. */
    RunFate fateOf(String runId);
}
