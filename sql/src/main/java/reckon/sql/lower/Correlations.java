package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;

/**
 * Turns simple correlated subqueries into direct joins. DuckDB computes a subquery once for each distinct value of the
 * outer columns (the domain) and joins the results back:
 *
 * <pre>
 * Join(outer, subquery(Distinct(outer)))
 * </pre>
 *
 * That is always right, but it stores the outer rows and exchanges them twice. Where the subquery handles each row of
 * the domain by itself, EXISTS and IN become {@code Join(outer, inner, predicates)}, and a lateral join such as UNNEST
 * becomes {@code subquery(outer)}.
 */
final class Correlations {
    private final Context context;
    /** By the step of each domain, how it reads the outer rows. */
    private final Map<String, Rel.Read> domains = new HashMap<>();

    Correlations(Context context) {
        this.context = context;
    }

    void addDomain(Steps.Shared domain) {
        if (domain.body().rel() instanceof Rel.Aggregate distinct && distinct.input() instanceof Rel.Read outer) {
            domains.put(domain.step(), outer);
            context.steps().domains().add(outer, distinct.keys());
        }
    }

    /** Whether it has just one row for each run of a subquery. */
    boolean isDomain(Rel rel) {
        return rel instanceof Rel.Project project
                ? isDomain(project.input())
                : rel instanceof Rel.Read read && domains.containsKey(read.step());
    }

    /** The join without the domain, if it is the one that brings a simple subquery's results back. */
    Optional<Relation> remove(JoinKind kind, Relation left, Relation right, List<Expr> terms) {
        if (!(left.rel() instanceof Rel.Read outer) || !readsDomain(right.rel(), outer)) {
            return Optional.empty();
        }
        if (kind == JoinKind.INNER) {
            return Optional.ofNullable(applyTo(outer, right.rel())).map(applied -> {
                List<Expr> rest = new Flattening(outer).withoutTautologies(terms, applied);
                Rel rel = rest.isEmpty() ? applied : new Rel.Filter(applied, Expr.and(rest));
                return new Relation(rel, List.of(), Lists.join(left.order(), right.order()));
            });
        }
        Flattening flat = new Flattening(outer);
        boolean testsExistence = kind == JoinKind.MARK || kind == JoinKind.SEMI || kind == JoinKind.ANTI;
        if (!testsExistence || !flat.add(right.rel()) || flat.inner == null) {
            return Optional.empty();
        }
        return Optional.of(left.with(flat.join(kind, flat.inner, terms)));
    }

    private boolean readsDomain(Rel rel, Rel.Read outer) {
        if (rel instanceof Rel.Read read) {
            Rel.Read source = domains.get(read.step());
            return source != null && source.step().equals(outer.step());
        }
        return rel.inputs().stream().anyMatch(input -> readsDomain(input, outer));
    }

    /** Each column of a reading of the domain, as the outer column whose values it has. */
    private List<Assignment> asOuterColumns(Rel.Read domain, Rel.Read outer) {
        Rel.Read source = Objects.requireNonNull(domains.get(domain.step()));
        return IntStream.range(0, domain.columns().size())
                .mapToObj(i -> {
                    Column origin = source.origins()
                            .get(source.columns().indexOf(domain.origins().get(i)));
                    return new Assignment(
                            domain.columns().get(i),
                            outer.columns().get(outer.origins().indexOf(origin)).ref());
                })
                .toList();
    }

    /** The subquery run on the outer rows themselves, whose columns it passes on. */
    private @Nullable Rel applyTo(Rel.Read outer, Rel subquery) {
        if (subquery instanceof Rel.Read domain) {
            return Rel.Project.extend(outer, asOuterColumns(domain, outer));
        }
        List<Rel> correlated = subquery.inputs().stream()
                .filter(input -> readsDomain(input, outer))
                .toList();
        boolean rowByRow = subquery instanceof Rel.Project
                || subquery instanceof Rel.Filter
                || subquery instanceof Rel.Unnest
                || (subquery instanceof Rel.Join join && join.kind() == JoinKind.INNER);
        Rel applied = rowByRow && correlated.size() == 1 ? applyTo(outer, correlated.getFirst()) : null;
        if (applied == null) {
            return null;
        }
        if (subquery instanceof Rel.Project project) {
            List<Assignment> kept =
                    outer.columns().stream().map(Assignment::keep).toList();
            return new Rel.Project(applied, Lists.join(kept, project.assignments()));
        }
        return subquery.mapInputs(input -> readsDomain(input, outer) ? applied : input);
    }

    /** A subquery taken apart into the tables that it reads, its predicates, and the values of its columns. */
    private final class Flattening {
        private final Rel.Read outer;
        private final Map<Column, Expr> values = new HashMap<>();
        private final List<Expr> predicates = new ArrayList<>();
        private @Nullable Rel inner;

        Flattening(Rel.Read outer) {
            this.outer = outer;
        }

        /** False if the subquery is not simple. */
        boolean add(Rel rel) {
            if (!readsDomain(rel, outer)) {
                inner = inner == null ? rel : JoinReader.join(context, JoinKind.INNER, inner, rel, List.of());
                return true;
            }
            return switch (rel) {
                case Rel.Read domain -> define(asOuterColumns(domain, outer));
                case Rel.Project project -> add(project.input()) && define(project.assignments());
                case Rel.Filter filter -> add(filter.input()) && require(filter.predicate());
                case Rel.Join join
                when join.kind() == JoinKind.INNER ->
                    add(join.left())
                            && add(join.right())
                            && join.keys().stream().allMatch(key -> require(key.equality()))
                            && require(join.condition());
                default -> false;
            };
        }

        private boolean define(List<Assignment> assignments) {
            assignments.forEach(assignment -> values.put(assignment.column(), resolve(assignment.value())));
            return assignments.stream()
                    .noneMatch(assignment -> assignment.value().makesChoice());
        }

        private boolean require(Expr predicate) {
            predicates.addAll(resolve(predicate).conjuncts());
            return !predicate.makesChoice();
        }

        private Expr resolve(Expr expr) {
            return expr.substitute(column -> values.getOrDefault(column, column.ref()));
        }

        /** Drops the terms that only tied a copy of an outer column to its original. */
        List<Expr> withoutTautologies(List<Expr> terms, Rel applied) {
            applied.operators().toList().reversed().stream()
                    .flatMap(
                            rel -> rel instanceof Rel.Project project ? project.assignments().stream() : Stream.empty())
                    .filter(assignment -> assignment.value() instanceof Expr.Ref)
                    .forEach(assignment -> values.put(assignment.column(), resolve(assignment.value())));
            return terms.stream().filter(term -> !isTautology(resolve(term))).toList();
        }

        Rel join(JoinKind kind, Rel tables, List<Expr> terms) {
            Set<Column> innerColumns = Set.copyOf(tables.columns());
            List<Expr> local = new ArrayList<>();
            List<Expr> matches = new ArrayList<>();
            for (Expr predicate : predicates) {
                Expr.Compare equality = JoinReader.equality(predicate, Set.copyOf(outer.columns()), innerColumns);
                if (innerColumns.containsAll(predicate.reads())) {
                    local.add(predicate);
                } else if (kind != JoinKind.MARK) {
                    matches.add(predicate);
                } else if (equality == null) {
                    // A predicate of the subquery that is NULL drops the row; it must not make the mark NULL.
                    matches.add(MarkJoins.isTrue(predicate));
                } else {
                    if (equality.comparison() == Comparison.EQUAL) {
                        local.add(new Expr.Not(new Expr.IsNull(equality.right())));
                    }
                    matches.add(new Expr.Compare(Comparison.NOT_DISTINCT, equality.left(), equality.right()));
                }
            }
            terms.stream().map(this::resolve).filter(term -> !isTautology(term)).forEach(matches::add);
            Rel filtered = local.isEmpty() ? tables : new Rel.Filter(tables, Expr.and(local));
            return JoinReader.join(context, kind, outer, filtered, matches);
        }
    }

    private static boolean isTautology(Expr term) {
        return term instanceof Expr.Compare(Comparison comparison, Expr.Ref left, Expr.Ref right)
                && comparison == Comparison.NOT_DISTINCT
                && left.equals(right);
    }
}
