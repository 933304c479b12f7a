package reckon.sql.index;

import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Refusal;
import reckon.sql.script.Definition;
import reckon.sql.script.Script;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;

/**
 * What a pipeline's text alone tells of it, for an operator who has no input at hand.
 *
 * @param indexes the names of each one's columns
 * @param tables without those of {@code WARN} checks
 * @param series those that it names by a plain string
 * @param seriesPrefixes for each of the others, the string that it starts with, which may be empty
 */
public record Declarations(
        SortedMap<String, List<String>> indexes,
        SortedMap<String, String> indexedTables,
        List<String> tables,
        List<String> series,
        List<String> seriesPrefixes) {

    public static Declarations of(String fileName, String sql) {
        List<Definition> statements;
        try {
            statements = Script.parse(sql);
        } catch (Refusal refusal) {
            throw refusal.in(fileName, 1);
        }
        SortedMap<String, List<String>> indexes = new TreeMap<>();
        SortedMap<String, String> indexedTables = new TreeMap<>();
        for (Definition index : Lists.filter(statements, each -> each.kind() == Definition.Kind.INDEX)) {
            indexedTables.put(index.key(), index.indexedTable());
            indexes.put(index.key(), Lists.map(index.columns(), name -> name.toLowerCase(Locale.ROOT)));
        }
        Fragment file = Fragment.of(sql);
        List<Integer> calls = IntStream.range(0, file.size())
                .filter(at -> file.callAt(at).equals("next_number"))
                .boxed()
                .toList();
        List<Integer> plain = Lists.filter(
                calls,
                at -> file.at(at + 2).kind() == Token.Kind.STRING
                        && file.at(at + 3).is(","));
        List<String> warnings = Script.namedChecks(sql, true);
        return new Declarations(
                indexes,
                indexedTables,
                Lists.map(
                        Lists.filter(
                                statements,
                                each -> each.kind() == Definition.Kind.TABLE && !warnings.contains(each.name())),
                        Definition::name),
                Lists.map(plain, at -> file.at(at + 2).text()),
                Lists.map(
                        Lists.filter(calls, at -> !plain.contains(at)),
                        at -> file.at(at + 2).kind() == Token.Kind.STRING
                                        && file.at(at + 3).is("|")
                                ? file.at(at + 2).text()
                                : ""));
    }
}
