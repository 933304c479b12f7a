package reckon.coordinator.planning;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.folders.KeyFolders;
import reckon.input.format.FolderKeys;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.sample.CheapExpressions;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.write.SqlWriter;

/**
 * Of some folders, gives those whose keys let a row pass a filter. A folder stays in any doubt.
 *
 * @param keys the source's fields that only its folders give
 */
record FolderFilter(Expr filter, List<Source.Field> keys, Session session) {
    /** The keys by which it can rule out a folder. */
    Set<String> keysRead() {
        return on(keys, filter).reads().stream().map(Column::name).collect(toSet());
    }

    /** Empty if the filter fails on one of them. */
    Optional<List<String>> passing(List<String> folders) {
        Set<String> read = keysRead();
        Map<List<Source.Field>, List<String>> byKeys = folders.stream()
                .collect(groupingBy(
                        folder -> Lists.filter(keys, key -> read.contains(key.name()) && isKnown(folder, key))));
        List<String> passing = new ArrayList<>();
        try {
            byKeys.forEach((known, alike) -> passing.addAll(known.isEmpty() ? alike : passing(known, alike)));
        } catch (Refusal raises) {
            return Optional.empty();
        }
        return Optional.of(passing);
    }

    private static boolean isKnown(String folder, Source.Field key) {
        String spelled = KeyFolders.keysOf(folder).get(key.name());
        return spelled != null
                && (FolderKeys.isNull(spelled) || textOf(folder, key).isPresent());
    }

    private static Optional<String> textOf(String folder, Source.Field key) {
        return Optional.ofNullable(KeyFolders.keysOf(folder).get(key.name()))
                .flatMap(spelled -> FolderKeys.exactText(spelled, key.type()));
    }

    private List<String> passing(List<Source.Field> known, List<String> folders) {
        Expr test = on(known, filter)
                .substitute(
                        column -> new Expr.Template(List.of(Sql.identifier(column.name())), List.of(), column.type()));
        String texts = Sql.commas(
                known,
                key -> "unnest(system.main.from_json(%s, '[\"VARCHAR\"]')) AS %s"
                        .formatted(
                                Sql.literal(Json.TEXT.writeValueAsString(
                                        Lists.map(folders, folder -> textOf(folder, key)))),
                                Sql.identifier(key.name())));
        String unread = Sql.identifier("=unread");
        String values = Sql.commas(known, key -> valueOf(key) + " AS " + Sql.identifier(key.name()));
        String anyUnread = String.join(
                " OR ",
                Lists.map(
                        known,
                        key -> "(%s IS NOT NULL AND %s IS NULL)".formatted(Sql.identifier(key.name()), valueOf(key))));
        List<@Nullable String> verdicts = session.column("SELECT %s OR (%s) FROM (SELECT %s AS %s, %s FROM (SELECT %s))"
                .formatted(unread, SqlWriter.expression(test, 0), anyUnread, unread, values, texts));
        return IntStream.range(0, folders.size())
                .filter(row -> Objects.equals(verdicts.get(row), "true"))
                .mapToObj(folders::get)
                .toList();
    }

    private static String valueOf(Source.Field key) {
        return FolderKeys.castOf(Sql.identifier(key.name()), key.type());
    }

    /** A test of these keys alone, which passes whatever the filter does. */
    private static Expr on(List<Source.Field> known, Expr filter) {
        if (filter instanceof Expr.And) {
            return Expr.and(Expr.and(Lists.map(filter.conjuncts(), term -> on(known, term)))
                    .conjuncts());
        }
        if (filter instanceof Expr.Or either) {
            List<Expr> sides = Lists.map(either.operands(), side -> on(known, side));
            return sides.contains(Expr.Literal.TRUE) ? Expr.Literal.TRUE : Expr.or(sides);
        }
        Set<String> names = Set.copyOf(Lists.map(known, Source.Field::name));
        boolean isKnown = filter.reads().stream().map(Column::name).allMatch(names::contains)
                && filter.isSameInEveryTask()
                && CheapExpressions.isCheap(filter);
        return isKnown ? filter : Expr.Literal.TRUE;
    }
}
