package reckon.sql.script;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;

/** What the text of a pipeline that binds says, apart from its layout. */
public final class Wording {
    private Wording() {}

    /** Its words, names, strings and symbols as they are written, without comments and spaces. */
    public static List<String> tokens(String sql) {
        return Lexer.tokens(sql).stream()
                .map(token -> sql.substring(token.start(), token.end()))
                .toList();
    }

    /** Its tokens in lower case and without double quotes, among which are all names that it mentions. */
    public static Set<String> words(String sql) {
        return tokens(sql).stream()
                .map(token -> token.replace("\"", "").toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    /** By name in lower case. A variable that only an unread view or an uncalled macro mentions is not read. */
    public static SortedMap<String, String> variablesRead(String sql, Map<String, String> variables) {
        SortedMap<String, String> read = new TreeMap<>();
        Set<String> mentioned = new HashSet<>();
        List<Definition> definitions = Script.parse(sql);
        Set<Definition> raising = callingError(definitions);
        for (Definition definition : definitions.reversed()) {
            boolean runs = definition.kind() == Definition.Kind.TABLE
                    || definition.kind() == Definition.Kind.CHECK
                    || definition.kind() == Definition.Kind.INDEX
                    || (definition.kind() == Definition.Kind.TEMP_TABLE && raising.contains(definition));
            if (!runs && !mentioned.contains(definition.key())) {
                continue;
            }
            mentioned.addAll(Definition.mentionedIn(List.of(definition)));
            Fragment body = definition.body();
            for (int index = 0; index < body.size(); index++) {
                if (body.callAt(index).equals("getvariable")) {
                    String name = body.at(index + 2).text().toLowerCase(Locale.ROOT);
                    Variables.variable(variables, name).ifPresent(value -> read.put(name, value));
                }
            }
        }
        return read;
    }

    /** Themselves, or through a macro. */
    private static Set<Definition> callingError(List<Definition> definitions) {
        Set<String> functions = new HashSet<>(Set.of("error"));
        Set<Definition> calling = new HashSet<>();
        for (Definition definition : definitions) {
            Fragment body = definition.body();
            if (IntStream.range(0, body.size()).mapToObj(body::callAt).anyMatch(functions::contains)) {
                calling.add(definition);
                if (definition.kind() == Definition.Kind.MACRO) {
                    functions.add(definition.key());
                }
            }
        }
        return calling;
    }
}
