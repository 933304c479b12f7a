package reckon.planner.rewrite.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.FreshIds;
import reckon.planner.rewrite.column.Renaming;

/**
 * Looks tonight's keys up in the claims of earlier runs, where a join would read all of those.
 *
 * <pre>a ANTI JOIN Scan(claims) ON k  =>  Filter(found IS NULL, Lookup(a, k))</pre>
 *
 * The other kinds of join differ only in what they make of the columns that are found. A lookup moves its rows into ranges of
 * the keys. With rising ids most keys are beyond all claims, and then only the other keys move:
 *
 * <pre>a ANTI JOIN Scan(claims) ON k  =>  v ANTI JOIN Filter(found IS NOT NULL, Lookup(Filter(k &lt;= greatest, keys of v))),  v = a</pre>
 */
public record LookUpClaims(List<Source> sources, Context context, Context.Site site, Estimator estimator) {
    /** With a larger share of keys that could be claimed, it costs less to move the rows themselves. */
    private static final double FEW_CANDIDATES = 0.25;

    /** Fewer rows are looked up where they are. */
    private static final double MANY_ROWS = 250_000;

    /** An old key costs a join about so many times what it costs a lookup that has to read it. */
    private static final int JOIN_TO_LOOKUP = 14;

    private static final Set<Type> NARROW =
            Set.of(Type.of(Type.Kind.TINYINT), Type.of(Type.Kind.SMALLINT), Type.INTEGER);

    /** A scan of claims under filters and projections, which are restated in the scan's columns. */
    private record Side(Rel.Scan scan, Expr filter, List<Assignment> columns) {
        Expr restated(Expr expr) {
            return Rels.inlining(columns).apply(expr);
        }
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (pipeline.sources().stream().noneMatch(source -> source.spec() instanceof SourceSpec.Claimed)) {
            return pipeline;
        }
        Estimator estimator = context.estimator(pipeline);
        Pipeline rewritten = context.mapOperators(pipeline, (rel, site) -> {
            LookUpClaims rule = new LookUpClaims(pipeline.sources(), context, site, estimator);
            Optional<Rel> found = rel instanceof Rel.Join join ? rule.eitherWay(join) : Optional.empty();
            found.ifPresent(_ -> site.applied(
                    Rule.LOOK_UP_CLAIMS, "Only the claims that could match in " + Rels.describe(rel) + " are read"));
            return found.orElse(rel);
        });
        return FreshIds.apply(rewritten, context);
    }

    private Optional<Rel> eitherWay(Rel.Join join) {
        List<Rel.JoinKey> facing = Lists.map(join.keys(), Rel.JoinKey::swapped);
        return lookUp(join)
                .or(() -> join.kind() == Rel.JoinKind.INNER
                        ? lookUp(new Rel.Join(join.kind(), join.right(), join.left(), facing, join.condition(), null))
                        : Optional.empty())
                .map(rel -> Rel.Project.keep(rel, join.columns()));
    }

    private Optional<Side> sideOf(Rel rel) {
        return switch (rel) {
            case Rel.Scan scan
            when isWorthIt(sources.get(scan.source())) ->
                Optional.of(new Side(scan, Expr.Literal.TRUE, Lists.map(scan.columns(), Assignment::keep)));
            case Rel.Filter filter ->
                sideOf(filter.input())
                        .map(side -> new Side(
                                side.scan,
                                Expr.and(List.of(side.filter, side.restated(filter.predicate()))),
                                side.columns));
            case Rel.Project project
            when !Rels.makesChoice(project) ->
                sideOf(project.input())
                        .map(side -> new Side(
                                side.scan,
                                side.filter,
                                Lists.map(
                                        project.assignments(),
                                        each -> new Assignment(each.column(), side.restated(each.value())))));
            default -> Optional.empty();
        };
    }

    /** Every task of a lookup reads all claims that are not sorted. */
    private boolean isWorthIt(Source source) {
        double unsorted = source.files().stream()
                .filter(file -> file.path().equals(Claims.UNSORTED))
                .mapToLong(Source.PinnedFile::rows)
                .sum();
        return source.spec() instanceof SourceSpec.Claimed
                && source.rows() > 0
                && unsorted * context.options.cluster().slots() <= (double) JOIN_TO_LOOKUP * source.rows();
    }

    private Optional<Rel> lookUp(Rel.Join join) {
        return sideOf(join.right()).flatMap(side -> lookUp(join, side));
    }

    private Optional<Rel> lookUp(Rel.Join join, Side side) {
        List<Rel.JoinKey> keys = new ArrayList<>();
        Map<Column, Column> found = new HashMap<>();
        for (Rel.JoinKey key : join.keys()) {
            Column stored = storedAs(side.restated(key.right().ref())).orElse(null);
            if (stored == null || found.containsKey(stored) || stored.name().equals(Claims.HOLDER)) {
                return Optional.empty();
            }
            Column wide = context.columns.create(stored.name(), key.right().type());
            found.put(stored, wide);
            keys.add(new Rel.JoinKey(key.left(), wide, false));
        }
        boolean once = join.kind() != Rel.JoinKind.INNER && join.kind() != Rel.JoinKind.LEFT;
        Expr condition = Expr.and(Lists.join(
                side.filter.conjuncts(), side.restated(join.condition()).conjuncts()));
        List<Column> others = Lists.filter(side.scan.columns(), column -> !found.containsKey(column));
        if (keys.stream().noneMatch(key -> key.right().name().equals(Claims.keyName(0)))
                || (once && others.stream().anyMatch(condition.reads()::contains))) {
            return Optional.empty();
        }
        List<Column> columns = Lists.join(Lists.map(keys, Rel.JoinKey::right), once ? List.of() : others);
        List<Assignment> asStored = Lists.map(Lists.filter(side.scan.columns(), found::containsKey), stored -> {
            Expr value = Objects.requireNonNull(found.get(stored)).ref();
            return new Assignment(
                    stored, value.type().equals(stored.type()) ? value : new Expr.Cast(value, stored.type(), false));
        });
        Rel.Lookup lookup = new Rel.Lookup(join.left(), side.scan.source(), keys, columns, once);
        Expr unclaimed = new Expr.IsNull(keys.getFirst().right().ref());
        boolean mayStay = (join.kind() == Rel.JoinKind.ANTI || join.kind() == Rel.JoinKind.SEMI)
                && condition.equals(Expr.Literal.TRUE);
        return candidatesOf(lookup)
                .filter(_ -> mayStay)
                .map(candidates -> onlyKeysMoved(join.kind(), lookup, candidates, unclaimed))
                .or(() -> finish(join, side, Rel.Project.extend(lookup, asStored), unclaimed, condition));
    }

    /** The test of the rows that could be claimed, if those are few among many. */
    private Optional<Expr> candidatesOf(Rel.Lookup lookup) {
        double rows = estimator.rows(lookup.input());
        return Claims.couldMatch(lookup, sources.get(lookup.source()))
                .filter(test -> rows >= MANY_ROWS
                        && estimator.rows(new Rel.Filter(lookup.input(), test)) <= FEW_CANDIDATES * rows);
    }

    private Rel onlyKeysMoved(Rel.JoinKind kind, Rel.Lookup lookup, Expr candidates, Expr unclaimed) {
        Rel.Read rows = site.share(lookup.input(), "to look up");
        estimator.define(rows.step(), lookup.input());
        Rel keys = Rel.Project.keep(new Rel.Filter(rows, candidates), Lists.distinct(lookup.leftKeys()));
        Renaming fresh = Renaming.remembering(context.columns::copy);
        Rel claimed = fresh.tree(
                Rel.Project.keep(new Rel.Filter(lookup.mapInputs(_ -> keys), new Expr.Not(unclaimed)), lookup.found()));
        List<Rel.JoinKey> equal = IntStream.range(0, lookup.keys().size())
                .mapToObj(i -> new Rel.JoinKey(
                        lookup.leftKeys().get(i), claimed.columns().get(i), false))
                .toList();
        return new Rel.Join(kind, rows, claimed, equal, Expr.Literal.TRUE, null);
    }

    /** A scan can read an integer as a wider one. */
    private static Optional<Column> storedAs(Expr key) {
        return switch (key) {
            case Expr.Ref(Column column) -> Optional.of(column);
            case Expr.Cast(Expr.Ref(Column column), Type to, boolean _)
            when to.equals(Type.BIGINT) && NARROW.contains(column.type()) -> Optional.of(column);
            default -> Optional.empty();
        };
    }

    /** No claim is NULL, and there is at least one. What could raise is computed only for rows that have a claim. */
    private static Optional<Rel> finish(Rel.Join join, Side side, Rel lookup, Expr unclaimed, Expr condition) {
        boolean isPlain = condition.equals(Expr.Literal.TRUE);
        Expr matches = isPlain
                ? new Expr.Not(unclaimed)
                : new Expr.Case(
                        List.of(unclaimed, condition),
                        List.of(Expr.Literal.FALSE, Expr.Literal.TRUE),
                        Expr.Literal.FALSE);
        return switch (join.kind()) {
            case ANTI -> Optional.of(new Rel.Filter(lookup, isPlain ? unclaimed : new Expr.Not(matches)));
            case SEMI -> Optional.of(new Rel.Filter(lookup, matches));
            case INNER -> Optional.of(withColumnsOf(side, new Rel.Filter(lookup, matches)));
            case LEFT ->
                Optional.of(withColumnsOf(side, lookup))
                        .filter(_ -> isPlain
                                && side.columns.stream()
                                        .allMatch(each -> storedAs(each.value()).isPresent()));
            case MARK ->
                markOf(join, matches, isPlain)
                        .map(mark -> Rel.Project.extend(
                                lookup, List.of(new Assignment(Objects.requireNonNull(join.mark()), mark))));
            case FULL, SINGLE -> Optional.empty();
        };
    }

    private static Rel withColumnsOf(Side side, Rel rows) {
        return Rel.Project.extend(
                rows, Lists.filter(side.columns, each -> !rows.columns().contains(each.column())));
    }

    /** {@code NULL IN (...)} is NULL. */
    private static Optional<Expr> markOf(Rel.Join join, Expr matches, boolean isPlain) {
        if (isPlain && join.keys().stream().allMatch(Rel.JoinKey::nullsEqual)) {
            return Optional.of(matches);
        }
        Expr isNull = new Expr.IsNull(join.keys().getFirst().left().ref());
        return Optional.<Expr>of(new Expr.Case(List.of(isNull), List.of(new Expr.Literal(Type.BOOLEAN, null)), matches))
                .filter(_ -> isPlain && join.keys().size() == 1);
    }
}
