package reckon.sql.script;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Refusal;
import reckon.sql.text.Fragment;

/** Finds a run's variables by their names, in any case. */
public final class Variables {
    private Variables() {}

    /** The variables under each spelling that the statements use, since DuckDB ignores the case only of ASCII letters. */
    public static Map<String, String> asSpelled(Map<String, String> variables, List<Definition> definitions) {
        Map<String, String> spelled = new TreeMap<>();
        for (Fragment text : Lists.map(definitions, Definition::body)) {
            IntStream.range(0, text.size())
                    .filter(index -> text.callAt(index).equals("getvariable"))
                    .mapToObj(index -> text.at(index + 2).text())
                    .forEach(name -> variable(variables, name).ifPresent(value -> spelled.put(name, value)));
        }
        return spelled;
    }

    public static Optional<String> variable(Map<String, String> variables, String name) {
        String key = name.toLowerCase(Locale.ROOT);
        var values = variables.entrySet().stream()
                .filter(variable -> variable.getKey().toLowerCase(Locale.ROOT).equals(key))
                .map(Map.Entry::getValue)
                .toList();
        if (values.size() > 1) {
            throw new Refusal("the variable " + name + " is set twice; its name is not case-sensitive");
        }
        return values.stream().findFirst();
    }
}
