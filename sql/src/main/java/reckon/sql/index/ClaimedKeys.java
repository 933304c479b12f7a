package reckon.sql.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Held;
import reckon.plan.index.KeyColumn;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.script.Definition;
import reckon.sql.script.FileReads;
import reckon.sql.script.Fragment;
import reckon.sql.script.Token;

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
                            rows(history.standing(), typesOf(columns, history)));
        }
        List<Definition> declared = named(pipeline, Definition.Kind.INDEX, history.index());
        if (declared.isEmpty()) {
            throw new Refusal(line, "neither this pipeline nor any run has declared the index " + history.index());
        }
        // The types follow from a table that may read this one, and a bare NULL goes with any.
        return "(SELECT %s WHERE false)"
                .formatted(Sql.commas(declared.getFirst().columns(), name -> "NULL AS " + Sql.identifier(name)));
    }

    /** Those that hold the values of every run. Only integers can differ. */
    static List<Type> typesOf(List<KeyColumn> columns, IndexHistory history) {
        List<Type> types = new ArrayList<>(Lists.map(columns, KeyColumn::type));
        Stream.concat(history.standing().stream(), Stream.ofNullable(history.replaced()))
                .forEach(held -> IntStream.range(0, types.size())
                        .forEach(i -> types.set(
                                i,
                                wider(
                                        types.get(i),
                                        held.claims().columns().get(i).type()))));
        return types;
    }

    private static Type wider(Type one, Type other) {
        boolean huge = Stream.of(one, other)
                .anyMatch(type -> type.kind() == Type.Kind.HUGEINT || type.kind() == Type.Kind.UBIGINT);
        return one.equals(other) ? one : huge ? Type.HUGEINT : Type.BIGINT;
    }

    /** The runs' keys, each with the {@link #holderOf holder} that has it. */
    static String rows(List<Held> runs, List<Type> types) {
        String select = "SELECT %s, CAST(%s AS BIGINT) AS holder FROM "
                .formatted(each(types, i -> "CAST(%s AS %s) AS %1$s".formatted(key(i), types.get(i))), Claims.ID);
        List<String> parts = new ArrayList<>();
        List<Claims> stored = Lists.filter(Lists.map(runs, Held::claims), claims -> claims.folder() != null);
        for (List<Claims> alike : Lists.grouped(stored, Claims::columns)) {
            parts.add(select
                    + "read_parquet(%s, hive_partitioning = true)"
                            .formatted(Sql.list(Lists.map(alike, claims -> FileReads.PUBLISHED + claims.glob()))));
        }
        List<String> values = new ArrayList<>();
        for (int run = 0; run < runs.size(); run++) {
            for (List<String> key :
                    Objects.requireNonNullElse(runs.get(run).claims().constantKeys(), List.<List<String>>of())) {
                values.add("(" + Sql.commas(key, Sql::literal) + ", " + holderOf(runs, run) + ")");
            }
        }
        String names = " constants(" + keys(types) + ", " + Claims.ID + ")";
        if (!values.isEmpty()) {
            parts.add(select + "(VALUES " + String.join(", ", values) + ")" + names);
        }
        return parts.isEmpty()
                ? select + "(SELECT " + each(types, _ -> "NULL") + ", NULL WHERE false)" + names
                : String.join(" UNION ALL ", parts);
    }

    /** A number for one of the runs, which is cheaper to carry on each row than its key. */
    static long holderOf(List<Held> runs, int run) {
        String folder = runs.get(run).claims().folder();
        return folder == null ? -1L - run : Long.parseLong(folder.substring(folder.indexOf('=') + 1));
    }

    static String key(int position) {
        return "key_" + (position + 1);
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
