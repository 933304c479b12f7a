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
    private static final String ROUNDED_BODY = "/* rounded */";
    private static final String USING_BODY = "/* uses a formula */";
    private static final String COMPUTING_BODY = "/* gives a formula */";

    Value template(Expr.Template template) {
        List<Value> arguments = Lists.map(template.arguments(), values::of);
        Expr plain = ExactValues.with(template, Lists.map(arguments, Value::expr));
        List<Origin> origins = ExactValues.origins(arguments);
        if (arguments.isEmpty()) {
            // A lambda's parameter or capture. Its origin counts where the lambda is called.
            return Value.of(plain, Origin.MEASURED);
        }
        // A body takes its DOUBLEs for true ones. These are rounded quotients, or what list_reduce has made of exact
        // numbers.
        Origin worst = Origin.computed(origins);
        if (worst == Origin.COMPUTED
                || (worst == Origin.GIVEN && functionOf(template).endsWith("reduce"))) {
            if (has(template, USING_BODY)) {
                values.listener().used(Use.ROUNDED, Origin.LOST, false);
            }
            origins = has(template, COMPUTING_BODY) ? List.of(Origin.LOST) : origins;
        }
        if (has(template, ROUNDED_BODY) && Origin.computed(origins) == Origin.GIVEN && !has(template, QUOTIENT_BODY)) {
            return Value.of(plain, Origin.ROUNDED);
        }
        if (has(template, "lambda ")) {
            // The lambda may round what it is given, whatever the type of its result.
            boolean rounds =
                    ExactValues.ROUNDINGS.keySet().stream().anyMatch(name -> has(template, Sql.identifier(name) + "("))
                            || ExactCasts.hasExact(template.type());
            for (Value given :
                    Lists.filter(arguments, argument -> argument.origin().isQuotient())) {
                values.listener()
                        .used(rounds && given.hasFraction() ? Use.ACROSS_A_LAMBDA : Use.ROUNDED, given.origin(), false);
            }
        }
        origins = has(template, QUOTIENT_BODY) ? List.of(Origin.LOST) : origins;
        return Value.of(plain, resultOf(functionOf(template), origins, template.type()));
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
        return body.origin().isQuotient() || !isExact
                ? QUOTIENT_BODY
                : body.origin() == Origin.ROUNDED ? ROUNDED_BODY : "";
    }

    /** A further comment, which says what the body would do with DOUBLEs that are rounded quotients. */
    public static String remarkOnParameters(Expr body) {
        List<Origin> ofTrue = new ArrayList<>();
        List<Origin> ofRounded = new ArrayList<>();
        boolean givesQuotient = originOf(body, Origin.MEASURED, ofTrue).isQuotient();
        boolean givesFormula = originOf(body, Origin.ROUNDED, ofRounded).isQuotient() && !givesQuotient;
        return (ofRounded.size() > ofTrue.size() ? USING_BODY : "") + (givesFormula ? COMPUTING_BODY : "");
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
        return Value.of(plain, resultOf(function, ExactValues.origins(arguments), plain.type()));
    }

    /** Of a function that carries no fraction. */
    Origin resultOf(String function, List<Origin> arguments, Type result) {
        if (Origin.appliesTo(result)) {
            if (!result.isFloatingPoint() && COMPARING.matcher(function).matches()) {
                comparesInexactly(arguments);
            }
            if (function.equals("even") && arguments.getFirst().isQuotient()) {
                values.listener().used(Use.ROUNDED, arguments.getFirst(), false);
            }
            return Origin.after(function, arguments);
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
