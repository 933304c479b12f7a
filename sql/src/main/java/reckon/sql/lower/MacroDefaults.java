package reckon.sql.lower;

import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.fraction.ExactValues;
import reckon.sql.fraction.Origin;
import reckon.sql.fraction.Value;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;

/** DuckDB computes a macro's defaults as it creates the macro, so a quotient there reaches the plan only by its digits. */
public record MacroDefaults(ConstantQuotients quotients) {
    /** @param macro all that follows its name */
    public void refuseEndlessQuotients(Fragment macro) {
        for (MacroBody overload : MacroBody.allIn(macro, 0)) {
            macro.items(overload.parameters()).forEach(this::check);
        }
    }

    private void check(Fragment parameter) {
        if (!parameter.text().contains("/") && !parameter.text().matches("(?is).*divide.*")) {
            return;
        }
        IntStream.range(0, parameter.size())
                .filter(index -> parameter.at(index).is("="))
                .mapToObj(index ->
                        parameter.slice(index + (parameter.at(index + 1).is(">") ? 2 : 1), parameter.size()))
                .findFirst()
                .filter(value -> isEndless(value.text()))
                .ifPresent(value -> {
                    throw new Refusal(
                            "the default of %s would lose its exact value, so an amount could be a cent off; write %1$s := NULL, and coalesce(%1$s, %s) in the macro's body"
                                    .formatted(parameter.at(0).text(), value.text()));
                });
    }

    private boolean isEndless(String value) {
        try {
            Expr formula = Context.forConstants(quotients.plain())
                    .reader(List.of())
                    .read(quotients.plan("SELECT " + value, 0).at("/expressions/0"));
            ExactValues values = new ExactValues(column -> Value.of(column.ref(), Origin.MEASURED), (_, _, _) -> {});
            return values.of(formula).origin().isQuotient()
                    && Origin.mayBeCutOff(String.valueOf(quotients.strict().evaluate(value)));
        } catch (Untranslatable _) {
            // It is of a type that no plan holds, and so no DOUBLE.
            return false;
        }
    }
}
