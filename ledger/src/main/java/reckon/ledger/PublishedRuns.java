package reckon.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.index.Amendment;

/** What {@code published/} shows at one moment. It never changes. */
public final class PublishedRuns {
    private final Map<String, Run> byKey = new LinkedHashMap<>();
    /** They show nothing, but a run that replaces one of them also replaces what that was to. */
    private final Map<String, Run> voidByKey = new HashMap<>();

    private final Map<String, String> replacements = new HashMap<>();

    private final List<Amendment.Batch> amendments;
    /** Made when it is first needed. */
    private volatile @Nullable Indexes indexes;

    /** @param runs the committed and void ones, oldest first */
    public PublishedRuns(List<Run> runs) {
        this(runs, List.of());
    }

    PublishedRuns(List<Run> runs, List<Amendment.Batch> amendments) {
        this.amendments = amendments;
        runs.forEach(run -> (run.state() == Run.State.VOID ? voidByKey : byKey).put(run.key(), run));
        for (Run run : byKey.values()) {
            String replaced = run.profile().replaces();
            while (replaced != null && !run.key().equals(replacements.put(replaced, run.key()))) {
                Run link = voidByKey.get(replaced);
                replaced = link == null ? null : link.profile().replaces();
            }
        }
    }

    /** As if the others were not committed yet. */
    public PublishedRuns only(Predicate<Run> wanted) {
        return new PublishedRuns(
                Stream.concat(byKey.values().stream().filter(wanted), voidByKey.values().stream())
                        .toList(),
                amendments);
    }

    public Indexes indexes() {
        Indexes made = indexes;
        if (made == null) {
            made = new Indexes(this, amendments);
            indexes = made;
        }
        return made;
    }

    /** The committed run of a key. */
    public Optional<Run> find(@Nullable String key) {
        return Optional.ofNullable(byKey.get(key));
    }

    /** A run stands from its commit until it is replaced or void. Retiring it changes nothing. */
    public boolean stands(Run run) {
        return byKey.containsKey(run.key()) && !replacements.containsKey(run.key());
    }

    /** Oldest first, without the run of this key. */
    List<Run> standingBeside(@Nullable String key) {
        return byKey.values().stream()
                .filter(run -> stands(run) && !run.key().equals(key))
                .toList();
    }

    boolean isVoid(String key) {
        return voidByKey.containsKey(key);
    }

    /** Oldest first, with those that are replaced or retired. */
    public List<Run> all() {
        return List.copyOf(byKey.values());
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
        return byKey.getOrDefault(key, voidByKey.get(key));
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
        Stream<String> inherited = linksFrom(replaces).stream().map(Run::key).filter(Predicate.not(path::names));
        return Stream.concat(Stream.of(key), inherited).filter(path::matchesKey).toList();
    }

    /** The runs that a reader sees, oldest first. */
    public List<Run> shownTo(RunProfile reader) {
        List<PublishedPath> paths = reader.paths();
        return byKey.values().stream()
                .filter(run -> paths.stream().anyMatch(path -> shows(run, path, reader.replaces())))
                .toList();
    }

    /** All that a plan rests on: the ids of those runs, sorted, and a hash of the claims that its workers read. */
    public List<String> seenBy(RunProfile reader) {
        return Stream.concat(shownTo(reader).stream().map(Run::id).sorted(), indexes().versionFor(reader).stream())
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
    boolean wouldChange(Run writer, List<PublishedPath> paths) {
        Stream<Run> hidden = lineFrom(writer.profile().replaces()).stream().limit(1);
        return Stream.concat(Stream.of(writer), hidden)
                .anyMatch(run -> paths.stream().anyMatch(path -> wouldShow(run, path)));
    }

    private static boolean hasTableFor(Run run, PublishedPath path, List<String> keys) {
        return keys.stream()
                .anyMatch(key -> !run.profile().recorded()
                        || run.profile().tables().stream()
                                .anyMatch(table -> path.matches(key, table) || path.matchesButForCase(key, table)));
    }
}
