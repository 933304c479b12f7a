package reckon.sql.text;

import java.util.ArrayList;
import java.util.List;

/**
 * Where the body of one overload of a macro stands in its text.
 *
 * @param parameters the index of the bracket that opens its parameters
 * @param start the character after {@code AS} or {@code AS TABLE}
 */
public record MacroBody(int parameters, int start, int end, boolean isTable) {
    /** @param parameters the index of the bracket that opens those of the first */
    public static List<MacroBody> allIn(Fragment macro, int parameters) {
        List<MacroBody> bodies = new ArrayList<>();
        for (int opening = parameters; opening < macro.size(); ) {
            int as = macro.closing(opening) + 1;
            boolean isTable = macro.at(as + 1).is("table");
            int after = as + (isTable ? 2 : 1);
            int start = macro.at(Math.min(after, macro.size()) - 1).end();
            while (after < macro.size() && !endsBody(macro, after, isTable)) {
                after = macro.closing(after) + 1;
            }
            bodies.add(new MacroBody(
                    opening,
                    start,
                    after < macro.size()
                            ? macro.at(after).start()
                            : macro.file().length(),
                    isTable));
            opening = after + 1;
        }
        return bodies;
    }

    private static boolean endsBody(Fragment macro, int index, boolean isTable) {
        return macro.at(index).is(",")
                && (!isTable
                        || (macro.at(index + 1).is("(")
                                && macro.at(macro.closing(index + 1) + 2).is("table")));
    }

    /** What makes a query of the body. */
    public String opening() {
        return isTable ? "" : "SELECT";
    }
}
