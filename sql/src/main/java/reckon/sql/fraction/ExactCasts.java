package reckon.sql.fraction;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.sql.database.Types;

/** Makes a cast to exact numbers take the fraction, also within a list or a struct that is written out. */
record ExactCasts(ExactValues values) {
    private static final Set<String> CONSTRUCTORS = Origin.words("list_value list_pack array_value struct_pack row");

    Value cast(Expr.Cast cast) {
        Type to = cast.to();
        if (castsElements(cast.input(), to)) {
            return values.of(withCastElements(cast.input(), cast));
        }
        Value input = values.of(cast.input());
        Type from = cast.input().type();
        Expr plain = new Expr.Cast(input.expr(), to, cast.tryCast());
        if (to.equals(Type.DOUBLE) && (Formula.isExact(from) || from.equals(Type.BOOLEAN))) {
            Expr number = from.equals(Type.BOOLEAN) ? input.expr().castTo(Type.INTEGER) : input.expr();
            return new Value(plain, Origin.GIVEN, Formula.of(number));
        }
        Origin origin = input.origin();
        if (Formula.isExact(to) && input.hasFraction() && origin != Origin.GIVEN) {
            values.listener().used(Use.ROUNDED, origin, true);
            return Value.of(exactCast(input.formula(), to, cast.tryCast()), Origin.GIVEN);
        }
        if (origin.isQuotient() && !to.isFloatingPoint() && !keepsDoubles(from, to)) {
            boolean isAfterLambda = cast.input() instanceof Expr.Template template && OtherCalls.divides(template);
            values.listener()
                    .used(
                            !hasExact(to) ? Use.PRINTED : isAfterLambda ? Use.ACROSS_A_LAMBDA : Use.ROUNDED,
                            origin,
                            false);
        }
        boolean isTrue = to.isFloatingPoint() || (origin == Origin.GIVEN && !keepsDigits(from, to));
        return Value.of(plain, isTrue ? Origin.MEASURED : origin);
    }

    /** Whether each DOUBLE that it gives was a number. One that is read from a text is a true one, as in a file. */
    private static boolean keepsDigits(Type from, Type to) {
        if (to.isFloatingPoint()) {
            return to.equals(Type.DOUBLE) && (from.equals(to) || Formula.isExact(from));
        }
        Iterator<Type> sources = from.children().iterator();
        return !Origin.appliesTo(to)
                || to.children().stream().allMatch(child -> sources.hasNext() && keepsDigits(sources.next(), child));
    }

    static boolean hasExact(Type type) {
        return Formula.isExact(type) || type.children().stream().anyMatch(ExactCasts::hasExact);
    }

    private static boolean keepsDoubles(Type from, Type to) {
        if (from.isFloatingPoint() || !Origin.appliesTo(from)) {
            return !from.isFloatingPoint() || to.isFloatingPoint();
        }
        Iterator<Type> targets = to.children().iterator();
        return from.children().stream().allMatch(child -> targets.hasNext() && keepsDoubles(child, targets.next()));
    }

    /** Whether the cast rounds the elements of a list or a struct that is written out, and takes fields in their order. */
    private static boolean castsElements(Expr made, Type to) {
        Type from = made.type();
        if (!CONSTRUCTORS.contains(OtherCalls.functionOf(made))
                || made.operands().isEmpty()
                || keepsDoubles(from, to)
                || !hasExact(to)) {
            return false;
        }
        return from.kind() == Type.Kind.STRUCT
                ? to.kind() == Type.Kind.STRUCT
                        && !Types.isTuple(to)
                        && from.children().size() == to.children().size()
                        && (Types.isTuple(from) || Types.fieldNames(from).equals(Types.fieldNames(to)))
                : to.kind() == Type.Kind.LIST || to.kind() == Type.Kind.ARRAY;
    }

    private static Expr withCastElements(Expr made, Expr.Cast cast) {
        Type to = cast.to();
        boolean isStruct = to.kind() == Type.Kind.STRUCT;
        List<Expr> elements = new ArrayList<>();
        for (Expr element : made.operands()) {
            Type type = to.children().get(isStruct ? elements.size() : 0);
            elements.add(element.type().equals(type) ? element : new Expr.Cast(element, type, cast.tryCast()));
        }
        Type type = isStruct
                ? Types.tuple(to.children())
                : Type.listOf(to.children().getFirst());
        Expr whole = new Expr.Call(isStruct ? "row" : "list_value", elements, type, false);
        return type.equals(to) ? whole : new Expr.Cast(whole, to, cast.tryCast());
    }

    /** As the DOUBLE that it replaces, a tie goes to the even integer, and away from zero in a DECIMAL. */
    private static Expr exactCast(Formula value, Type to, boolean isTried) {
        int scale = to.scale();
        Expr units = value.then(to.kind() == Type.Kind.DECIMAL ? "round_units" : "round_even_units", Formula.of(scale))
                .whole(isTried);
        if (scale > 0) {
            units = Expr.call(
                    "*",
                    Type.decimal(38, scale),
                    new Expr.Cast(units, Type.decimal(38, 0), isTried),
                    new Expr.Literal(Type.decimal(scale, scale), "0." + "0".repeat(scale - 1) + "1"));
        }
        return units.type().equals(to) ? units : new Expr.Cast(units, to, isTried);
    }
}
