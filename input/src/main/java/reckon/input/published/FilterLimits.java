package reckon.input.published;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.columns.Literals;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.Layout;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Limit;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Restates a filter of published tables in the form that the ledger keeps. What does not fit that form passes every row. */
public final class FilterLimits {
    private static final int MOST_ALTERNATIVES = 64;
    private static final List<List<Limit>> ALL = List.of(List.of());
    private static final List<Kind> WIDENING = List.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);
    private static final Set<Kind> COUNTED = Set.of(Kind.DECIMAL, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private final List<Map<String, Type>> stored;

    /** @param schemas of the tables that the reader is shown */
    public FilterLimits(Collection<String> schemas) {
        stored = schemas.stream().map(SpanFilter::typesIn).toList();
    }

    /** As in {@link reckon.plan.Reading#filter}. */
    public List<List<Limit>> of(Expr filter) {
        return switch (filter) {
            case Expr.And all -> all.terms().stream().map(this::of).reduce(ALL, FilterLimits::both);
            case Expr.Or any -> either(any.terms());
            case Expr.In in ->
                either(Lists.map(in.candidates(), value -> new Expr.Compare(Comparison.EQUAL, in.input(), value)));
            case Expr.Compare compare ->
                columnOf(compare.left())
                        .flatMap(column -> limitOf(column, compare.comparison(), compare.right()))
                        .map(limit -> List.of(List.of(limit)))
                        .orElse(ALL);
            default -> ALL;
        };
    }

    private static List<List<Limit>> both(List<List<Limit>> some, List<List<Limit>> others) {
        return some.size() * others.size() > MOST_ALTERNATIVES
                ? some
                : some.stream()
                        .flatMap(one -> others.stream().map(other -> Lists.distinct(Lists.join(one, other))))
                        .toList();
    }

    private List<List<Limit>> either(List<Expr> terms) {
        List<List<Limit>> all =
                terms.stream().flatMap(term -> of(term).stream()).distinct().toList();
        return all.size() > MOST_ALTERNATIVES || all.contains(List.of()) ? ALL : all;
    }

    /** Only by way of casts that keep the stored number. */
    private Optional<Column> columnOf(Expr value) {
        return switch (value) {
            case Expr.Ref(Column column)
            when stored.stream()
                    .allMatch(types -> OutlinedFiles.countsAlike(
                            types.getOrDefault(Layout.keyOf(column.name()), column.type()), column.type())) ->
                Optional.of(column);
            case Expr.Cast cast when widens(cast.input().type(), cast.to()) -> columnOf(cast.input());
            default -> Optional.empty();
        };
    }

    private static boolean widens(Type from, Type to) {
        return from.kind() == Kind.DECIMAL
                ? to.kind() == Kind.DECIMAL && to.scale() == from.scale() && to.width() >= from.width()
                : WIDENING.contains(from.kind()) && WIDENING.indexOf(from.kind()) <= WIDENING.indexOf(to.kind());
    }

    private static Optional<Limit> limitOf(Column column, Comparison comparison, Expr constant) {
        Expr plain = constant instanceof Expr.Cast(Expr.Literal(Type from, String text), Type to, boolean _)
                        && from.equals(Type.VARCHAR)
                ? new Expr.Literal(to, text)
                : constant;
        if (!(plain instanceof Expr.Literal literal) || literal.text() == null) {
            return Optional.empty();
        }
        Type type = literal.of();
        if (type.equals(Type.VARCHAR)) {
            return Optional.of(new Limit(column.name(), true, comparison, literal.text()));
        }
        return Optional.of(literal)
                .filter(_ -> (WIDENING.contains(type.kind()) || COUNTED.contains(type.kind())) && !Vectors.isWide(type))
                .flatMap(Literals::parse)
                .map(row ->
                        new Limit(column.name(), false, comparison, Long.toString(((Vector.Longs) row).values()[0])));
    }
}
