package reckon.ledger;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/**
 * Bills once, as far as the ledger can tell without the workers. A run is judged at its admission, when its turn comes,
 * and at its commit, which is the first to know all of its series.
 */
final class IndexRules {
    private static final int NAMED_RUNS = 10;

    private final Book book;
    private final PublishedRuns published;
    private final Indexes indexes;
    private final String key;
    private final RunProfile profile;
    private final boolean isTrial;

    /** The undecided runs that were admitted before this one. */
    private final List<Run> ahead;

    private IndexRules(Book book, String key, RunProfile profile, boolean isTrial, List<Run> ahead) {
        this.key = key;
        this.ahead = ahead;
        this.isTrial = isTrial;
        this.book = book;
        this.profile = profile;
        published = book.published(profile.project());
        indexes = published.indexes();
    }

    static Optional<Refused> beforeStart(Book book, String key, RunProfile profile, boolean isTrial) {
        List<Run> ahead = book.undecided().stream()
                .takeWhile(run -> !run.key().equals(key))
                .filter(run -> !run.isTrial() && run.profile().project().equals(profile.project()))
                .toList();
        // The loser of two corrections would otherwise be told only that the winner has its keys.
        return Replacements.unlessReplaceable(key, profile, book.published(profile.project()))
                .filter(refused -> refused.reason() == Reason.ALREADY_REPLACED)
                .or(() -> new IndexRules(book, key, profile, isTrial, ahead)
                        .judge(profile.use().series()));
    }

    /** A trial has held no turn, so its workers have compared with the claims that stood at its start. */
    static Optional<Refused> atEndOfTrial(Book book, RunProfile profile, Collection<String> series) {
        return new IndexRules(book, "", profile, true, List.of()).judge(series);
    }

    /** @param seen what the run's plan has seen */
    static Optional<Refused> atCommit(
            Book book, String key, RunProfile profile, Collection<String> series, List<String> seen) {
        Optional<String> compared = seen.stream()
                .filter(item -> item.startsWith(Indexes.VERSION_PREFIX))
                .findFirst();
        return compared.equals(book.published(profile.project()).indexes().versionFor(profile))
                ? new IndexRules(book, key, profile, false, List.of()).judge(series)
                : Optional.of(
                        new Refused(
                                Reason.CLAIMS_MOVED,
                                "Claims in one of this run's indexes were adopted or forgotten while it ran. Submit it again."));
    }

    private Optional<Refused> judge(Collection<String> series) {
        if (profile.indexes() == null) {
            return Optional.empty();
        }
        List<Run> sharing = published.drawingFrom(series, profile.replaces());
        List<Claims> claims = profile.use().claims();
        return Stream.of(
                        claims.stream().map(this::otherColumns),
                        published.find(profile.replaces()).stream().map(this::released),
                        claims.stream().map(own -> unadopted(own.index(), series)),
                        claims.stream().map(own -> MovedIndexes.objection(book, profile, own)),
                        indexes.oneOfEachKind(sharing).stream().map(run -> undeclared(run, series)),
                        Stream.of(unguarded(sharing, series)),
                        claims.stream().map(this::violation))
                .flatMap(objections -> objections.flatMap(Optional::stream))
                .findFirst()
                .map(message -> new Refused(Reason.ALREADY_BILLED, message))
                .or(() -> isTrial ? Optional.empty() : new ProjectRules(book).unlessMeantAsNew(profile, series));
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
        String exception = profile.use().claims().isEmpty()
                ? "An index can be given up only for another."
                : "If that index is given up, record the exception with `%s --skip`, and give --again."
                        .formatted(AdoptAdvice.forRuns(List.of(nameInASkip(replaced))));
        return lacking.stream().findFirst().map(index ->
                """
                Run '%s' has the unique index %s, which this pipeline does not declare, so replacing it would release its keys. \
                Check --replaces, or add, for the table of what it bills:
                    %s
                %s""".formatted(replaced.key(), index, statementOf(index), exception));
    }

    private String statementOf(String index) {
        return "CREATE UNIQUE INDEX %s ON your_table (%s);"
                .formatted(index, String.join(", ", Lists.map(indexes.columnsOf(index), KeyColumn::name)));
    }

    private Optional<String> undeclared(Run run, Collection<String> series) {
        String exception = profile.use().claims().isEmpty()
                ? "If this pipeline bills something else, declare an index of its own, and"
                : "If this pipeline bills something else,";
        return indexes.undeclared(profile, run).stream().findFirst().map(index -> """
                Run '%s' drew from %s and has the unique index %s, which this pipeline does not declare. Add, for the table of what it bills:
                    %s
                %s record the exception with `%s --skip`.""".formatted(
                        run.key(),
                        seriesOf(run, series),
                        index,
                        statementOf(index),
                        exception,
                        AdoptAdvice.forRuns(List.of(nameInASkip(run)))));
    }

    /** A trial bills nothing, so it is only warned. */
    private Optional<String> unadopted(String index, Collection<String> series) {
        Gaps gaps = new Gaps(published, index);
        GapJudge judge = gaps.judgeFor(key, profile, series);
        List<Run> lacking = isTrial ? List.of() : judge.lacking(ahead);
        if (lacking.isEmpty()) {
            return Optional.empty();
        }
        List<String> keys = lacking.stream().limit(NAMED_RUNS).map(Run::key).toList();
        Stream<String> misspelt = lacking.stream()
                .flatMap(run -> indexes.undeclared(profile, run).stream()
                        .map(other ->
                                " Run '%s' has the unique index %s, which this pipeline does not declare. If that one is meant, write: %s"
                                        .formatted(run.key(), other, statementOf(other))))
                .limit(1);
        Stream<String> open = lacking.stream()
                .filter(run -> run.state().isUndecided())
                .map(run -> " Wait until run '%s' has ended.".formatted(run.key()))
                .limit(1);
        List<String> patterns = gaps.patternsFor(
                        lacking,
                        Lists.join(
                                List.of(key),
                                Stream.ofNullable(profile.replaces()).toList()))
                .limit(NAMED_RUNS)
                .toList();
        return Optional.of("""
                %d run(s) with a table name or a series of this pipeline have no claims in the unique index %s, so their rows \
                could be billed again: '%s'%s.%s
                For those that are this pipeline's own, build their claims:
                    %s
                For those that billed something else, or may stay unprotected:
                    %s --skip
                For another pipeline's, skip its later runs too, by a pattern that matches none of this one's keys%s""".formatted(
                        lacking.size(),
                        index,
                        String.join("', '", keys),
                        lacking.size() > NAMED_RUNS
                                ? " and more (`" + AdoptAdvice.COMMAND + "` lists all, and --run takes a pattern)"
                                : "",
                        Stream.concat(misspelt, open).collect(Collectors.joining())
                                + (judge.isSkippedUnderOtherKeys()
                                        ? " They are skipped for other keys than '%s'. If that is a key of this pipeline, skip them again with --for and a pattern that matches it."
                                                .formatted(key)
                                        : ""),
                        AdoptAdvice.forRuns(keys),
                        AdoptAdvice.forRuns(lacking.stream()
                                .limit(NAMED_RUNS)
                                .map(this::nameInASkip)
                                .distinct()
                                .toList()),
                        patterns.isEmpty() ? "." : ":\n    " + AdoptAdvice.forRuns(patterns) + " --skip"));
    }

    /** A run that has another index is skipped only by a pattern. */
    private String nameInASkip(Run run) {
        return indexes.needsAPattern(run, profile.use().declared()) ? run.keyPattern() : run.key();
    }

    /** A series may have the day in its name, so a common table counts too. */
    private Optional<String> unguarded(List<Run> sharing, Collection<String> series) {
        IndexUse use = profile.use();
        if (!use.claims().isEmpty() || use.waivers().again() || (series.isEmpty() && !use.namesSeries())) {
            return Optional.empty();
        }
        if (!sharing.isEmpty()) {
            Run run = sharing.getLast();
            return Optional.of(demandOfAnIndex(run, "drew from " + seriesOf(run, series), sharedBy(run, series)));
        }
        Look own = Look.of(profile, series);
        return published.standingBeside(profile.replaces()).reversed().stream()
                .filter(run -> !run.result().drawn().isEmpty())
                .flatMap(run -> own.tablesSharedWith(Look.of(run))
                        .map(table ->
                                demandOfAnIndex(run, "drew numbers and published a table '" + table + "'", table)))
                .findFirst();
    }

    private static String demandOfAnIndex(Run run, String likeness, String name) {
        // Pipelines that use one name share the index, so the suggestion must not be the same for all.
        String stem = name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]+", "_");
        return """
                Run '%s' %s too, and this pipeline declares no unique index, so it could bill the same rows again. \
                Add, for the table and the id of what it bills:
                    CREATE UNIQUE INDEX billed_%3$s_ids ON your_table (your_id);
                Or, if it takes only the rows of one day:
                    CREATE TEMP TABLE billed_day AS SELECT CAST(getvariable('day') AS DATE) AS day;
                    CREATE UNIQUE INDEX billed_%3$s_days ON billed_day (day);
                To draw numbers without any check, give --again.""".formatted(run.key(), likeness, stem);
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
