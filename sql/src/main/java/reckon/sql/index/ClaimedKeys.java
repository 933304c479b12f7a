package reckon.sql.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Held;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.script.Definition;
import reckon.sql.script.Script;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;

/**
 * The SQL that reads other runs' claims, for {@code claimed('name')} and for an index's check. Here, as in the files,
 * the columns are named {@code key_1}, {@code key_2} and so on, so that no name of the user's can clash with ours.
 */
public final class ClaimedKeys {
    private static final String FUNCTION = "claimed";

    private ClaimedKeys() {}

    /** The indexes that a pipeline reads, sorted. */
    public static List<String> namesIn(List<Definition> pipeline) {
        return pipeline.stream()
                .flatMap(statement -> calls(statement, pipeline).map(call -> nameAt(statement, call)))
                .distinct()
                .sorted()
                .toList();
    }

    /** The lines of the statements that read an index, themselves or through another. */
    public static List<Integer> linesOfReaders(String sql) {
        Set<String> readers = new HashSet<>(Set.of(FUNCTION));
        List<Integer> lines = new ArrayList<>();
        for (Definition statement : Script.parse(sql)) {
            if (!Collections.disjoint(Definition.mentionedIn(List.of(statement)), readers)) {
                readers.add(statement.key());
                lines.add(statement.line());
            }
        }
        return lines;
    }

    /** The statements with a subquery in place of each call. */
    public static List<Definition> expand(List<Definition> pipeline, Histories histories) {
        return Lists.map(pipeline, statement -> {
            List<Fragment.Edit> edits = calls(statement, pipeline)
                    .map(call -> new Fragment.Edit(
                            call,
                            call + 3,
                            table(
                                    histories.byName().apply(nameAt(statement, call)),
                                    pipeline,
                                    statement.body().at(call).line())))
                    .toList();
            return edits.isEmpty()
                    ? statement
                    : statement.renamed(statement.name(), statement.body().text(edits));
        });
    }

    /** None if the pipeline has its own macro of that name. */
    private static Stream<Integer> calls(Definition statement, List<Definition> pipeline) {
        Fragment body = statement.body();
        return IntStream.range(0, body.size())
                .filter(at -> body.callAt(at).equals(FUNCTION)
                        && body.at(at + 2).kind() == Token.Kind.STRING
                        && body.at(at + 3).is(")")
                        && named(pipeline, Definition.Kind.MACRO, FUNCTION).isEmpty())
                .boxed();
    }

    private static List<Definition> named(List<Definition> pipeline, Definition.Kind kind, String name) {
        return Lists.filter(
                pipeline, other -> other.kind() == kind && other.key().equals(name));
    }

    private static String nameAt(Definition statement, int call) {
        return statement.body().at(call + 2).text().toLowerCase(Locale.ROOT);
    }

    private static String table(IndexHistory history, List<Definition> pipeline, int line) {
        List<KeyColumn> columns = history.columns();
        if (!columns.isEmpty()) {
            return "(SELECT %s FROM (%s))"
                    .formatted(
                            each(
                                    columns,
                                    i -> key(i) + " AS "
                                            + Sql.identifier(columns.get(i).name())),
                            standing(history, history.widest(columns)));
        }
        List<Definition> declared = named(pipeline, Definition.Kind.INDEX, history.index());
        if (declared.isEmpty()) {
            throw new Refusal(line, "neither this pipeline nor any run has declared the index " + history.index());
        }
        // The types follow from a table that may read this one, and a bare NULL goes with any.
        return "(SELECT %s WHERE false)"
                .formatted(Sql.commas(declared.getFirst().columns(), name -> "NULL AS " + Sql.identifier(name)));
    }

    /** The keys of the standing runs, each with its {@link Claims#HOLDER}. */
    static String standing(IndexHistory history, List<Type> types) {
        return rows(history.standing(), history.standingPath(), types);
    }

    static String replaced(IndexHistory history, List<Type> types) {
        return rows(Stream.ofNullable(history.replaced()).toList(), history.replacedPath(), types);
    }

    private static String rows(List<Held> runs, String path, List<Type> types) {
        String select = "SELECT %s, CAST(%s AS VARCHAR) AS %2$s FROM "
                .formatted(each(types, i -> "CAST(%s AS %s) AS %1$s".formatted(key(i), types.get(i))), Claims.HOLDER);
        List<String> parts = new ArrayList<>();
        if (runs.stream().anyMatch(held -> held.claims().hasFiles())) {
            parts.add(select + "read_parquet(" + Sql.literal(Script.PUBLISHED + path) + ")");
        }
        List<String> values = new ArrayList<>();
        for (Held held : runs) {
            for (List<String> key : Objects.requireNonNullElse(held.claims().constantKeys(), List.<List<String>>of())) {
                values.add("(" + Sql.commas(key, Sql::literal) + ", " + Sql.literal(held.run()) + ")");
            }
        }
        String names = " constants(" + keys(types) + ", " + Claims.HOLDER + ")";
        if (!values.isEmpty()) {
            parts.add(select + "(VALUES " + String.join(", ", values) + ")" + names);
        }
        return parts.isEmpty()
                ? select + "(SELECT " + each(types, _ -> "NULL") + ", NULL WHERE false)" + names
                : String.join(" UNION ALL ", parts);
    }

    static String key(int position) {
        return Claims.keyName(position);
    }

    static String keys(List<?> columns) {
        return each(columns, ClaimedKeys::key);
    }

    static String anyNull(List<?> columns) {
        return keys(columns).replace(",", " IS NULL OR") + " IS NULL";
    }

    static String each(List<?> items, IntFunction<String> write) {
        return IntStream.range(0, items.size()).mapToObj(write).collect(Collectors.joining(", "));
    }
}
