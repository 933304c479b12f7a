package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import reckon.plan.Lists;
import reckon.sql.Refusal;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;

/**
 * Writes out a macro that is called as a window function, which DuckDB allows only while it has one aggregate.
 *
 * <pre>twice(v) AS 2 * median(v);  twice(x) OVER w  =>  (2 * median((x)) OVER w)</pre>
 */
final class WindowMacros {
    private WindowMacros() {}

    /** @param call from the macro's name to the end of its window */
    static String writtenOut(Definition macro, Fragment call, Predicate<String> aggregates) {
        Fragment text = macro.body();
        List<Fragment> parameters = text.items(0);
        List<Fragment> arguments = call.items(1);
        Fragment body = text.slice(text.closing(0) + 2, text.size());
        if (MacroBody.allIn(text, 0).size() > 1
                || parameters.size() != arguments.size()
                || parameters.stream().anyMatch(parameter -> parameter.size() > 1)
                || arguments.stream()
                        .anyMatch(argument -> argument.text().matches("(?is)(distinct\\b|all\\b|\\S+?\\s*(:=|=>)).*"))
                || body.text().matches("(?is).*(\\b(select|lambda)\\b|->).*")) {
            throw new Refusal("DuckDB would round the quantile in the macro " + macro.name()
                    + " otherwise over a window; write its formula here, with OVER after the quantile");
        }
        List<String> names = Lists.map(parameters, parameter -> parameter.at(0).name());
        String window = call.slice(call.closing(1) + 1, call.size()).text();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < body.size(); index++) {
            int parameter = names.indexOf(body.at(index).name());
            boolean isField = body.at(index - 1).is(".")
                    || (body.at(index + 1).is(":") && !body.at(index + 2).is(":"));
            if (aggregates.test(body.callAt(index))) {
                int close = body.closing(index + 1);
                edits.add(new Fragment.Edit(close, close, ") " + window));
            } else if (parameter >= 0 && body.callAt(index).isEmpty() && !isField) {
                edits.add(new Fragment.Edit(
                        index, index, "(" + arguments.get(parameter).text() + ")"));
            }
        }
        return "(" + body.text(edits) + ")";
    }
}
