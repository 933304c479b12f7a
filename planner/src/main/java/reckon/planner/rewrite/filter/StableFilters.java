package reckon.planner.rewrite.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.LateFilter;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StableScan;
import reckon.planner.Growth;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.Simplifier;
import reckon.planner.rewrite.ValueSet;

/**
 * Finds each source's {@link StableScan}, and puts its filter first on the source's scans. A scan converts only the values of
 * rows that have passed its earlier tests. With another order, a bad value would fail a night only if its file was not prepared.
 *
 * <pre>
 * Filter(qty > 1 AND kind = 'a', Scan), Filter(kind = 'b', Scan)
 *   =>  Filter(kind IN ('a', 'b') AND qty > 1 AND kind = 'a', Scan), Filter(kind IN ('a', 'b') AND kind = 'b', Scan)
 * </pre>
 */
public final class StableFilters {
    /** Of a term that is made from the filters of several scans, each of which then tests it. */
    private static final int MAX_WEIGHT = 64;

    private StableFilters() {}

    /** Whether a file's path and version say what its rows are. The deletes of an Iceberg table lie elsewhere. */
    public static boolean suits(Source source) {
        return source.spec() instanceof SourceSpec.Files || source.spec() instanceof SourceSpec.Rejects;
    }

    /** @param moved with every filter as near to its scan as it can be, whatever it saves */
    public static StableScan find(Pipeline moved, int source) {
        List<Column> columns =
                scansOf(moved, source).flatMap(scan -> scan.columns().stream()).toList();
        List<Expr> filters = new ArrayList<>();
        moved.steps().forEach(step -> collect(step.body(), source, columns, filters));
        List<Expr> terms = Lists.filter(
                Simplifier.simplify(Expr.or(Lists.distinct(filters))).conjuncts(),
                term -> !term.reads().isEmpty()
                        && (Growth.weight(term) <= MAX_WEIGHT
                                || filters.stream()
                                        .allMatch(own -> own.conjuncts().contains(term))));
        LateFilter late = moved.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Filter filter ? lateOf(filter, source).stream() : Stream.empty())
                .findFirst()
                .orElse(null);
        return StableScan.of(columns, Expr.and(terms)).withLate(late);
    }

    /** What {@link ReduceByKey} would make a sieve of. */
    private static Optional<LateFilter> lateOf(Rel.Filter filter, int source) {
        List<Column> keys = ReduceByKey.keysOfGroups(filter.input());
        if (keys.isEmpty() || !Sieves.isRescannable(filter.input().inputs().getFirst())) {
            return Optional.empty();
        }
        return atScan(filter.input().inputs().getFirst(), filter.predicate(), Lists.map(keys, Column::ref), source);
    }

    /** Follows a predicate and keys, which are on the operator's columns, down to the source's scan. */
    private static Optional<LateFilter> atScan(Rel rel, Expr predicate, List<Expr> keys, int source) {
        if (rel instanceof Rel.Scan scan && scan.source() == source) {
            List<Column> own = Lists.filter(scan.columns(), column -> keys.contains(column.ref()));
            return Optional.of(new LateFilter(MovingFilter.weakened(predicate, part -> Rels.covers(scan, part)), own))
                    .filter(late -> !late.filter().reads().isEmpty());
        }
        UnaryOperator<Expr> below =
                rel instanceof Rel.Project project ? Rels.inlining(project.assignments()) : UnaryOperator.identity();
        return rel.inputs().stream()
                .flatMap(input -> atScan(input, below.apply(predicate), Lists.map(keys, below), source).stream())
                .findFirst();
    }

    private static void collect(Rel rel, int source, List<Column> columns, List<Expr> filters) {
        if (rel instanceof Rel.Filter(Rel.Scan scan, Expr predicate) && scan.source() == source) {
            filters.add(StableScan.of(columns, withoutRaising(predicate)).filter());
        } else if (rel instanceof Rel.Scan scan && scan.source() == source) {
            filters.add(Expr.Literal.TRUE);
        } else {
            rel.inputs().forEach(input -> collect(input, source, columns, filters));
        }
    }

    /** Nor does it keep their lenient copies, which every night would test beside the terms themselves, whatever they save. */
    private static Expr withoutRaising(Expr predicate) {
        return Expr.and(predicate.conjuncts().stream()
                .takeWhile(term -> !Raising.callsError(term))
                .filter(term -> !Raising.canRaise(term)
                        && Raising.readInsideTry(term).findAny().isEmpty())
                .toList());
    }

    /** Whether every scan's own filter is sure to drop all that the stable one does, so that adding it changes no rows. */
    public static boolean areImplied(Pipeline moved) {
        return moved.steps().stream().allMatch(step -> areImplied(step.body(), List.of(), moved.sources()));
    }

    private static boolean areImplied(Rel rel, List<Expr> above, List<Source> sources) {
        StableScan stable =
                rel instanceof Rel.Scan scan ? sources.get(scan.source()).stable() : null;
        if (stable != null) {
            return stable.termsOver(rel.columns()).stream().allMatch(term -> follows(term, above));
        }
        List<Expr> own = rel instanceof Rel.Filter filter ? filter.predicate().conjuncts() : List.of();
        return rel.inputs().stream().allMatch(input -> areImplied(input, own, sources));
    }

    private static boolean follows(Expr term, List<Expr> known) {
        return known.stream().anyMatch(each -> ValueSet.implies(each, term))
                || (term instanceof Expr.Or or && or.terms().stream().anyMatch(part -> follows(part, known)))
                || (term instanceof Expr.And and && and.terms().stream().allMatch(part -> follows(part, known)));
    }

    /** A scan that needs no column reads the smallest, which may be one more than was foreseen. */
    public static Pipeline putFirst(Pipeline pipeline, Context context) {
        Pipeline filtered = context.mapSteps(pipeline, (body, _) -> filtered(body, pipeline.sources(), context));
        return filtered.withSources(IntStream.range(0, pipeline.sources().size())
                .mapToObj(index -> {
                    Source source = pipeline.sources().get(index);
                    StableScan stable = source.stable();
                    if (stable == null) {
                        return source;
                    }
                    Stream<Column> read = scansOf(filtered, index).flatMap(scan -> scan.columns().stream());
                    return source.withStable(stable.withColumns(read.toList()));
                })
                .toList());
    }

    private static Rel filtered(Rel rel, List<Source> sources, Context context) {
        if (!((rel instanceof Rel.Filter filter ? filter.input() : rel) instanceof Rel.Scan scan)) {
            return rel.mapInputs(input -> filtered(input, sources, context));
        }
        StableScan stable = sources.get(scan.source()).stable();
        if (stable == null || !stable.dropsRows()) {
            return rel;
        }
        List<String> names = Lists.map(scan.columns(), Column::name);
        List<Column> columns = Lists.join(
                scan.columns(),
                stable.filter().reads().stream()
                        .filter(column -> !names.contains(column.name()))
                        .map(context.columns::copy)
                        .toList());
        List<Expr> first = stable.termsOver(columns);
        List<Expr> own = rel instanceof Rel.Filter filter ? filter.predicate().conjuncts() : List.of();
        List<Expr> terms = Lists.join(first, Lists.filter(own, term -> !first.contains(term)));
        return Rels.exactly(Rels.filter(new Rel.Scan(scan.source(), columns), terms), scan.columns());
    }

    private static Stream<Rel> scansOf(Pipeline pipeline, int source) {
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .filter(rel -> rel instanceof Rel.Scan scan && scan.source() == source);
    }
}
