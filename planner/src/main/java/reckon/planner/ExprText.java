package reckon.planner;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

/** Expressions as an analyst would write them. For people only: names are not quoted and types are left out. */
public final class ExprText {
    private ExprText() {}

    public static String names(Collection<Column> columns) {
        return columns.stream().map(Column::name).collect(joining(", "));
    }

    public static String of(Expr expr) {
        return switch (expr) {
            case Expr.Ref e -> e.column().name();
            case Expr.Literal e -> literal(e);
            case Expr.Call e -> call(e);
            case Expr.Cast e -> (e.tryCast() ? "TRY_CAST(" : "CAST(") + of(e.input()) + " AS " + e.to() + ")";
            case Expr.Compare e -> operand(e.left()) + " " + e.comparison().sql() + " " + operand(e.right());
            case Expr.And e -> e.terms().stream().map(ExprText::term).collect(joining(" AND "));
            case Expr.Or e -> e.terms().stream().map(ExprText::term).collect(joining(" OR "));
            case Expr.Not e -> "NOT " + term(e.input());
            case Expr.IsNull e -> operand(e.input()) + " IS NULL";
            case Expr.In e -> operand(e.input()) + " IN (" + list(e.candidates()) + ")";
            case Expr.Case e -> choice(e);
            case Expr.Template e -> template(e);
            case Expr.TaskIndex _ -> "task_index()";
        };
    }

    private static String literal(Expr.Literal literal) {
        String text = literal.text();
        if (text == null) {
            return "NULL";
        }
        boolean bare = literal.of().kind() != Type.Kind.VARCHAR && text.matches("true|false|-?[0-9.]+");
        return bare ? text : "'" + text.replace("'", "''") + "'";
    }

    private static String call(Expr.Call call) {
        List<Expr> arguments = call.arguments();
        return isInfix(call)
                ? operand(arguments.getFirst()) + " "
                        + call.function()
                                .replace("!~~", "NOT LIKE")
                                .replace("~~*", "ILIKE")
                                .replace("~~", "LIKE") + " " + operand(arguments.getLast())
                : call.function() + "(" + list(arguments) + ")";
    }

    private static boolean isInfix(Expr expr) {
        return expr instanceof Expr.Call call
                && call.arguments().size() == 2
                && call.function().chars().noneMatch(Character::isLetter);
    }

    private static String choice(Expr.Case choice) {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i < choice.conditions().size(); i++) {
            text.append(" WHEN ").append(of(choice.conditions().get(i)));
            text.append(" THEN ").append(of(choice.results().get(i)));
        }
        return text + " ELSE " + of(choice.otherwise()) + " END";
    }

    private static String template(Expr.Template template) {
        StringBuilder text = new StringBuilder(template.parts().getFirst());
        for (int i = 0; i < template.arguments().size(); i++) {
            text.append(of(template.arguments().get(i))).append(template.parts().get(i + 1));
        }
        return text.toString();
    }

    private static String list(List<Expr> expressions) {
        return expressions.stream().map(ExprText::of).collect(joining(", "));
    }

    private static String term(Expr expr) {
        return expr instanceof Expr.And || expr instanceof Expr.Or ? "(" + of(expr) + ")" : of(expr);
    }

    private static String operand(Expr expr) {
        return isInfix(expr) || expr instanceof Expr.Compare ? "(" + of(expr) + ")" : term(expr);
    }
}
