package reckon.sql.fraction;

import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.sql.exact.Program;

/** An expression as it will run, with what is known of its exact value. */
public final class Value {
    private final Expr expr;
    private final Origin origin;
    private final Formula formula;

    Value(Expr expr, Origin origin, Formula formula) {
        this.expr = expr;
        this.origin = origin;
        this.formula = formula;
    }

    /** One without a formula of its own. A DOUBLE that is not a true one is read by its digits. */
    public static Value of(Expr expr, Origin origin) {
        if (!Origin.appliesTo(expr.type())) {
            return new Value(expr, Origin.GIVEN, Formula.of(expr));
        }
        return new Value(expr, origin, origin.hasFraction() ? Formula.of(expr).then(Program.DIGITS) : Formula.of(expr));
    }

    public Expr expr() {
        return expr;
    }

    public Origin origin() {
        return origin;
    }

    /** It means something only for a DOUBLE or an exact number. */
    Formula formula() {
        return formula;
    }

    Value runningAs(Expr other) {
        return new Value(other, origin, formula);
    }

    /** Whether a column of it gets a twin. */
    boolean hasFraction() {
        return expr.type().equals(Type.DOUBLE) && origin.hasFraction();
    }

    /** The text that its twin has, in which a true DOUBLE stays one. */
    Expr twin() {
        return origin == Origin.MIXED || origin == Origin.MEASURED ? formula.text() : key();
    }

    /** A text that is equal and sorts as the exact value does. */
    Expr key() {
        return (formula.isOperand() && origin != Origin.MIXED ? formula : formula.then(Program.DIGITS)).text();
    }
}
