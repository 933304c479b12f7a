package reckon.sql.fraction;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Judges the calls that carry no fraction, those with a lambda among them: what they make of a quotient, and what they give. */
public record OtherCalls(ExactValues values) {
    /** No last bit changes their results. An instant is taken to the nearest microsecond. */
    private static final Set<String> BLIND =
            Origin.words("isnan isinf isfinite typeof len length array_length cardinality count struct_extract"
                    + " struct_extract_at map_keys to_timestamp");

    /** They compare lists or structs, or the elements of a list. */
    private static final Pattern COMPARING =
            Pattern.compile("min|max|least|greatest|mode|histogram|.*(sort|distinct|grade_up)");

    private static final String QUOTIENT_BODY = "/* quotient */";
    private static final String UNDIVIDED_BODY = "/* sum or product */";
    private static final String KEEPING_BODY = "/* keeps digits */";
    private static final String ROUNDED_BODY = "/* rounded */";
    private static final String USING_BODY = "/* uses a formula */";
    private static final String COMPUTING_BODY = "/* gives a formula */";

    /** Stands for the arguments of a lambda that gives a formula of exact numbers. */
    private static final List<Value> LOST = List.of(Value.of(new Expr.Literal(Type.DOUBLE, null), Origin.LOST));

    Value template(Expr.Template template) {
        List<Value> arguments = Lists.map(template.arguments(), values::of);
        Expr plain = ExactValues.with(template, Lists.map(arguments, Value::expr));
        if (arguments.isEmpty()) {
            // A lambda's parameter or capture. Its origin counts where the lambda is called.
            return Value.of(plain, Origin.MEASURED);
        }
        // A body takes its DOUBLEs for true ones. Unless the call is given one, they are exact numbers.
        Origin worst = Origin.computed(ExactValues.origins(arguments));
        if (worst != Origin.MEASURED && has(template, USING_BODY)) {
            values.listener().used(Use.ROUNDED, Origin.LOST, false);
        }
        boolean givesFormula = has(template, QUOTIENT_BODY)
                || has(template, UNDIVIDED_BODY)
                || (worst != Origin.MEASURED && has(template, COMPUTING_BODY));
        if (worst == Origin.GIVEN && !givesFormula && has(template, "lambda ")) {
            boolean keepsDigits =
                    has(template, KEEPING_BODY) || functionOf(template).endsWith("filter");
            return Value.of(
                    plain, has(template, ROUNDED_BODY) ? Origin.ROUNDED : keepsDigits ? worst : Origin.MEASURED);
        }
        if (has(template, "lambda ")) {
            // The lambda may round what it is given, whatever the type of its result.
            boolean rounds =
                    ExactValues.ROUNDINGS.keySet().stream().anyMatch(name -> has(template, Sql.identifier(name) + "("))
                            || ExactCasts.hasExact(template.type());
            for (Value given :
                    Lists.filter(arguments, argument -> argument.origin().isQuotient())) {
                boolean isAcross = rounds && given.hasFraction() && given.origin() != Origin.UNDIVIDED;
                values.listener().used(isAcross ? Use.ACROSS_A_LAMBDA : Use.ROUNDED, given.origin(), false);
            }
        }
        return Value.of(plain, resultOf(functionOf(template), givesFormula ? LOST : arguments, template.type()));
    }

    /** A template starts with the quoted name of its function, unless it is a slice. */
    static String functionOf(Expr expr) {
        if (expr instanceof Expr.Template template) {
            String opening = template.parts().getFirst();
            return opening.startsWith("\"") ? opening.substring(1, opening.indexOf('"', 1)) : "list_slice";
        }
        return expr instanceof Expr.Call call ? call.function() : "";
    }

    /** Whether its lambda gives a quotient. */
    static boolean divides(Expr.Template template) {
        return has(template, QUOTIENT_BODY);
    }

    private static boolean has(Expr.Template template, String text) {
        return template.parts().stream().anyMatch(part -> part.contains(text));
    }

    /**
     * A lambda becomes a text, so this comment in it says what its body gives.
     *
     * @param isExact whether every use of a quotient in the body has its fraction
     */
    public static String remarkOn(Value body, boolean isExact) {
        if (body.origin() == Origin.UNDIVIDED && isExact) {
            return UNDIVIDED_BODY;
        }
        return body.origin().isQuotient() || !isExact
                ? QUOTIENT_BODY
                : body.origin() == Origin.ROUNDED ? ROUNDED_BODY : "";
    }

    /** A further comment, which says what the body would do with DOUBLEs that are rounded quotients. */
    public static String remarkOnParameters(Expr body) {
        List<Origin> ofTrue = new ArrayList<>();
        List<Origin> ofRounded = new ArrayList<>();
        boolean givesQuotient = originOf(body, Origin.MEASURED, ofTrue).isQuotient();
        Origin result = originOf(body, Origin.ROUNDED, ofRounded);
        boolean keepsDigits = Origin.appliesTo(body.type()) && result.compareTo(Origin.ROUNDED) <= 0;
        return (ofRounded.size() > ofTrue.size() ? USING_BODY : "")
                + (result.isQuotient() && !givesQuotient ? COMPUTING_BODY : "")
                + (keepsDigits ? KEEPING_BODY : "");
    }

    /** @param used gets the quotients that the body rounds, compares or prints */
    private static Origin originOf(Expr body, Origin ofParameters, List<Origin> used) {
        Use.Listener listener = (_, origin, _) -> {
            if (origin.isQuotient()) {
                used.add(origin);
            }
        };
        return new ExactValues(column -> Value.of(column.ref(), ofParameters), listener)
                .of(overColumns(body))
                .origin();
    }

    private static Expr overColumns(Expr body) {
        return body instanceof Expr.Template && body.operands().isEmpty()
                ? new Column(0, "parameter", body.type()).ref()
                : body.mapOperands(OtherCalls::overColumns);
    }

    Value unknown(String function, Expr plain, List<Value> arguments) {
        return Value.of(plain, resultOf(function, arguments, plain.type()));
    }

    /** Of a function that carries no fraction. */
    Origin resultOf(String function, List<Value> given, Type result) {
        List<Origin> arguments = ExactValues.origins(given);
        if (Origin.appliesTo(result)) {
            if (!result.isFloatingPoint() && COMPARING.matcher(function).matches()) {
                comparesInexactly(arguments);
            }
            if (function.equals("even") && arguments.getFirst().isQuotient()) {
                values.listener().used(Use.ROUNDED, arguments.getFirst(), false);
            }
            return Origin.after(function, given);
        }
        if (!BLIND.contains(function)) {
            arguments.stream()
                    .filter(Origin::isQuotient)
                    .findFirst()
                    .ifPresent(origin -> values.listener()
                            .used(result.equals(Type.BOOLEAN) ? Use.COMPARED : Use.PRINTED, origin, false));
        }
        return Origin.GIVEN;
    }

    void comparesInexactly(List<Origin> origins) {
        origins.stream()
                .filter(Origin::isQuotient)
                .forEach(origin -> values.listener().used(Use.COMPARED, origin, false));
    }
}
