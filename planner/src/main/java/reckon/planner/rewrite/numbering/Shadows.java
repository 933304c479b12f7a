package reckon.planner.rewrite.numbering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.planner.rewrite.Extension;
import reckon.planner.rewrite.numbering.NumberPath.Place;

/** Computes the values of one operator a second time, as they would be if every drawn number were one higher. */
final class Shadows {
    private final ColumnFactory columns;
    private final Map<Column, Column> ofInputs = new HashMap<>();
    private final Map<Column, Column> ofResults = new HashMap<>();

    Shadows(List<NumberPath> arriving, ColumnFactory columns) {
        this.columns = columns;
        arriving.forEach(path -> path.places().forEach(place -> ofInputs.put(place.column(), place.shadow())));
    }

    /** @param define is given the shadow's column to compute, unless another path has asked for it already */
    Place place(Column result, boolean plain, Consumer<Column> define) {
        Column shadow = ofResults.get(result);
        if (shadow == null) {
            shadow = columns.create(result.name() + "_shadow", result.type());
            ofResults.put(result, shadow);
            define.accept(shadow);
        }
        return new Place(result, shadow, plain);
    }

    /** The assigned columns that are computed from a path's numbers. */
    List<Place> places(NumberPath path, List<Assignment> assignments, Consumer<Assignment> define) {
        List<Place> places = new ArrayList<>();
        for (Assignment each : assignments) {
            if (path.isReadBy(each.value())
                    && !each.column().type().equals(Type.BOOLEAN)
                    && !each.value().makesChoice()) {
                places.add(place(
                        each.column(),
                        isPlain(path, each.value()),
                        shadow -> define.accept(new Assignment(shadow, of(each.value())))));
            }
        }
        return places;
    }

    /** Such a cast of a whole number keeps it or fails. */
    private static boolean isPlain(NumberPath path, Expr value) {
        return value instanceof Expr.Cast cast
                ? !cast.tryCast()
                        && (cast.to().isExact() || cast.to().equals(Type.VARCHAR))
                        && isPlain(path, cast.input())
                : path.placeOf(value).filter(Place::plain).isPresent();
    }

    /** The real values choose and order the rows. Only DISTINCT must order by its own. */
    AggregateCall of(AggregateCall call, Column result) {
        List<Expr> arguments = new ArrayList<>(call.arguments());
        arguments.set(0, shifted(arguments.getFirst()));
        return new AggregateCall(
                result,
                call.function(),
                arguments,
                call.distinct(),
                call.filter(),
                call.distinct()
                        ? Lists.map(
                                call.orderBy(),
                                key -> new SortKey(
                                        ofInputs.getOrDefault(key.column(), key.column()),
                                        key.descending(),
                                        key.nullsFirst()))
                        : call.orderBy());
    }

    /** For {@code list(DISTINCT x)}: each value with its shadow, since 'R9' and 'R8' sort otherwise than 'R10' and 'R9'. */
    AggregateCall pairsOf(AggregateCall call, Extension input) {
        Expr value = call.arguments().getFirst();
        Expr pair = input.add(new Expr.Template(
                List.of("CASE WHEN ", " IS NOT NULL THEN [", ", ", "] END"),
                List.of(value, value, shifted(value)),
                Type.listOf(value.type())));
        return new AggregateCall(
                columns.create("pairs", Type.listOf(pair.type())),
                call.function(),
                List.of(pair),
                true,
                call.filter(),
                Lists.map(
                        call.orderBy(),
                        key -> new SortKey(pair.reads().getFirst(), key.descending(), key.nullsFirst())));
    }

    static Expr inPairs(Column pairs) {
        return new Expr.Template(
                List.of("list_transform(", ", lambda pair: pair[2])"),
                List.of(pairs.ref()),
                pairs.type().children().getFirst());
    }

    /** A number that was never drawn must not fail the run. DuckDB allows no TRY around a lambda that calls error(). */
    private Expr of(Expr value) {
        Expr shifted = shifted(value);
        return Raising.canRaise(shifted) && !Raising.callsError(shifted)
                ? Expr.call("try", shifted.type(), shifted)
                : shifted;
    }

    /** The real values choose the branch. */
    private Expr shifted(Expr value) {
        return switch (withoutErrors(value)) {
            case Expr.Ref(Column column) ->
                ofInputs.getOrDefault(column, column).ref();
            case Expr.Case choice ->
                new Expr.Case(
                        Lists.map(choice.conditions(), Shadows::real),
                        Lists.map(choice.results(), this::shifted),
                        shifted(choice.otherwise()));
            case Expr other -> other.mapOperands(this::shifted);
        };
    }

    private static Expr real(Expr value) {
        return withoutErrors(value).mapOperands(Shadows::real);
    }

    private static Expr withoutErrors(Expr value) {
        return value instanceof Expr.Call call && call.function().equals("error")
                ? new Expr.Literal(call.type(), null)
                : value;
    }
}
