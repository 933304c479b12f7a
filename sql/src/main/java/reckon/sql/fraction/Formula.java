package reckon.sql.fraction;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.exact.Amount;
import reckon.sql.exact.AmountText;
import reckon.sql.exact.Program;

/**
 * The exact value of an expression, as a {@link Program} and its operands.
 *
 * @param operands exact numbers, true DOUBLEs, and texts of {@link AmountText}
 */
record Formula(String words, List<Expr> operands) {
    static Formula of(Expr operand) {
        return new Formula(Program.OPERAND, List.of(operand));
    }

    static Formula of(int number) {
        return of(new Expr.Literal(Type.INTEGER, Integer.toString(number)));
    }

    static Formula step(String word, List<Formula> arguments) {
        StringBuilder words = new StringBuilder();
        List<Expr> operands = new ArrayList<>();
        for (Formula argument : arguments) {
            words.append(argument.words).append(' ');
            operands.addAll(argument.operands);
        }
        return new Formula(words + word, operands);
    }

    Formula then(String word, Formula... others) {
        return step(word, Lists.join(List.of(this), List.of(others)));
    }

    static boolean isExact(Type type) {
        return type.isExact() || type.kind().name().matches("U[A-Z]*INT(EGER)?");
    }

    boolean isOperand() {
        return words.equals(Program.OPERAND);
    }

    /** Whether it is just a value of a type without decimals. */
    boolean isInteger() {
        Type type = operands.getFirst().type();
        return isOperand() && isExact(type) && type.scale() == 0;
    }

    /** Whether no operand can have decimals. A given literal stays a DOUBLE only if it is not finite. */
    boolean hasNoDecimals() {
        return operands.stream()
                .allMatch(operand -> of(operand).isInteger()
                        || (operand instanceof Expr.Literal && operand.type().equals(Type.DOUBLE)));
    }

    Expr nearest() {
        return run(ExactFunctions.DOUBLE, Type.DOUBLE);
    }

    Expr whole(boolean isTried) {
        return run(isTried ? ExactFunctions.TRIED_UNITS : ExactFunctions.UNITS, Type.HUGEINT);
    }

    /** Its {@link AmountText}. */
    Expr text() {
        Expr only = operands.getFirst();
        if (isOperand() && only.type().equals(Type.VARCHAR)) {
            return only;
        }
        if (isOperand() && only instanceof Expr.Literal(Type type, String digits) && isExact(type)) {
            return new Expr.Literal(
                    Type.VARCHAR, digits == null ? null : AmountText.of(Amount.of(new BigDecimal(digits))));
        }
        return run(ExactFunctions.FRACTION, Type.VARCHAR);
    }

    private Expr run(ExactFunctions function, Type result) {
        return new Expr.Call(
                function.function, Lists.join(List.of(new Expr.Literal(Type.VARCHAR, words)), operands), result, false);
    }
}
