package reckon.ledger;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Lists;
import reckon.plan.RunProfile;
import reckon.plan.index.Claims;
import reckon.plan.index.KeyColumn;

/**
 * Bills once, as far as the ledger can tell without the workers. A run is judged at its admission, when its turn comes,
 * and at its commit, which is the first to know all of its series.
 */
final class IndexRules {
    private static final int NAMED_RUNS = 10;

    private final Book book;
    private final Indexes indexes;
    private final RunProfile profile;
    private final boolean isTrial;

    private IndexRules(Book book, RunProfile profile, boolean isTrial) {
        this.isTrial = isTrial;
        this.book = book;
        this.profile = profile;
        indexes = book.published().indexes();
    }

    static Optional<Refused> beforeStart(Book book, RunProfile profile, boolean isTrial) {
        return new IndexRules(book, profile, isTrial).judge(profile.use().series());
    }

    /** A trial has held no turn, so its workers have compared with the claims that stood at its start. */
    static Optional<Refused> atEndOfTrial(Book book, RunProfile profile, Collection<String> series) {
        return new IndexRules(book, profile, true).judge(series);
    }

    /** @param seen what the run's plan has seen */
    static Optional<Refused> atCommit(Book book, RunProfile profile, Collection<String> series, List<String> seen) {
        Optional<String> compared = seen.stream()
                .filter(item -> item.startsWith(Indexes.VERSION_PREFIX))
                .findFirst();
        return compared.equals(book.published().indexes().versionFor(profile))
                ? new IndexRules(book, profile, false).judge(series)
                : Optional.of(
                        new Refused(
                                Reason.CLAIMS_MOVED,
                                "Claims in one of this run's indexes were adopted or forgotten while it ran. Submit it again."));
    }

    private Optional<Refused> judge(Collection<String> series) {
        if (profile.indexes() == null) {
            return Optional.empty();
        }
        List<Run> sharing = book.published().drawingFrom(series, profile.replaces());
        List<Claims> claims = profile.use().claims();
        return Stream.of(
                        claims.stream().map(this::otherColumns),
                        book.published().find(profile.replaces()).stream().map(this::released),
                        indexes.oneOfEachKind(sharing).stream().map(run -> undeclared(run, series)),
                        claims.stream().map(own -> unadopted(own.index(), series)),
                        sharing.reversed().stream().limit(1).map(run -> unguarded(run, series)),
                        claims.stream().map(this::violation))
                .flatMap(objections -> objections.flatMap(Optional::stream))
                .findFirst()
                .map(message -> new Refused(Reason.ALREADY_BILLED, message));
    }

    private Optional<String> otherColumns(Claims own) {
        return Optional.of(indexes.columnsOf(own.index()))
                .filter(fixed -> !fixed.isEmpty() && !KeyColumn.match(fixed, own.columns()))
                .map(fixed ->
                        ("The unique index %s has the columns %s, and this pipeline gives it %s. Name and cast them as"
                                        + " before, or give the index a new name.")
                                .formatted(own.index(), KeyColumn.describe(fixed), KeyColumn.describe(own.columns())));
    }

    /** Pipelines that may share a series may not therefore take each other's place. */
    private Optional<String> released(Run replaced) {
        List<String> lacking = profile.use().waivers().again()
                ? indexes.undeclared(profile, replaced)
                : Lists.filter(
                        indexes.declaredBy(replaced.key()),
                        index -> !profile.use().declared().contains(index));
        return lacking.stream().findFirst().map(index -> """
                Run '%s' has the unique index %s, which this pipeline does not declare, so replacing it would release its keys. \
                Check --replaces, or add, for the table of what it bills:
                    %s
                If that index is given up, record the exception with `reckon index adopt FILE --skip`, and give --again.""".formatted(replaced.key(), index, statementOf(index)));
    }

    private String statementOf(String index) {
        return "CREATE UNIQUE INDEX %s ON your_table (%s);"
                .formatted(index, String.join(", ", Lists.map(indexes.columnsOf(index), KeyColumn::name)));
    }

    private Optional<String> undeclared(Run run, Collection<String> series) {
        String exception = profile.use().claims().isEmpty()
                ? "If this pipeline bills something else, declare an index of its own, and"
                : "If this pipeline bills something else,";
        return indexes.undeclared(profile, run).stream().findFirst().map(index ->
                """
                Run '%s' drew from %s and has the unique index %s, which this pipeline does not declare. Add, for the table of what it bills:
                    %s
                %s record the exception with `reckon index adopt FILE --skip`.""".formatted(run.key(), seriesOf(run, series), index, statementOf(index), exception));
    }

    private Optional<String> unadopted(String index, Collection<String> series) {
        // Without a series, only its tables tell which runs came before a pipeline's first with the index.
        List<Run> earlier = series.isEmpty() && profile.use().seriesPrefixes().isEmpty() && isFirstWith(index)
                ? indexes.adoptable(profile, index)
                : Lists.filter(indexes.withoutEntry(index), run -> Indexes.drewFrom(run, series));
        // A trial adopts nothing, and is told which runs it has left out.
        List<Run> excused = isTrial ? indexes.adoptable(profile, index) : List.of();
        return Optional.of(Lists.filter(
                        earlier,
                        run -> !excused.contains(run)
                                && indexes.lacks(run, index)
                                && !run.key().equals(profile.replaces())))
                .filter(lacking -> !lacking.isEmpty())
                .map(lacking ->
                        ("%d earlier run(s) of %s have no claims in the unique index %s, so their rows could be billed"
                                        + " again: %s. Build their claims, or skip them, with `reckon index adopt FILE`.")
                                .formatted(
                                        lacking.size(),
                                        series.isEmpty() ? "the same tables" : seriesOf(lacking.getFirst(), series),
                                        index,
                                        lacking.stream()
                                                .limit(NAMED_RUNS)
                                                .map(Run::key)
                                                .collect(Collectors.joining(
                                                        "', '",
                                                        "'",
                                                        lacking.size() > NAMED_RUNS ? "' and more" : "'"))));
    }

    private boolean isFirstWith(String index) {
        return book.published().all().stream()
                .noneMatch(run -> run.profile().use().declared().contains(index));
    }

    private Optional<String> unguarded(Run run, Collection<String> series) {
        if (!profile.use().claims().isEmpty() || profile.use().waivers().again()) {
            return Optional.empty();
        }
        // Pipelines that use one name share the index, so the suggestion must not be the same for all.
        String stem = sharedBy(run, series).toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]+", "_");
        return Optional.of("""
                Run '%s' drew from %s too, and this pipeline declares no unique index, so it could bill the same rows again. \
                Add, for the table and the id of what it bills:
                    CREATE UNIQUE INDEX billed_%3$s_ids ON your_table (your_id);
                Or, if it takes only the rows of one day:
                    CREATE TEMP TABLE billed_day AS SELECT CAST(getvariable('day') AS DATE) AS day;
                    CREATE UNIQUE INDEX billed_%3$s_days ON billed_day (day);
                To draw numbers without any check, give --again.""".formatted(run.key(), seriesOf(run, series), stem));
    }

    private Optional<String> violation(Claims own) {
        return indexes.history(own.index(), null, profile.replaces())
                .violationBy(own, profile.use().waivers());
    }

    private static String seriesOf(Run run, Collection<String> series) {
        return "series '" + sharedBy(run, series) + "'";
    }

    private static String sharedBy(Run run, Collection<String> series) {
        return run.result().drawn().keySet().stream()
                .filter(series::contains)
                .findFirst()
                .orElseThrow();
    }
}
