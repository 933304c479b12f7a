package reckon.sql.script;

import java.util.List;
import java.util.Locale;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Partitioning;
import reckon.plan.Spelling;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;

/** The clause of {@code CREATE TABLE t PARTITIONED BY (columns) AS ...}. DuckDB never sees it. */
public final class PartitionedBy {
    private PartitionedBy() {}

    /** @param by the token after the clause's first word */
    static List<String> namesIn(Fragment statement, int by, Definition.Kind kind) {
        if (kind != Definition.Kind.TABLE) {
            throw new Refusal(
                    statement.line(), "only a published table has files, so only CREATE TABLE takes PARTITIONED BY");
        }
        boolean isSpelt = statement.at(by - 1).is("partitioned")
                && statement.at(by).is("by")
                && statement.at(by + 1).is("(");
        List<Fragment> items = isSpelt ? statement.items(by + 1) : List.of();
        if (items.isEmpty()
                || items.stream()
                        .anyMatch(item -> item.size() != 1 || item.at(0).name().isEmpty())) {
            throw new Refusal(
                    statement.line(),
                    "write CREATE TABLE name PARTITIONED BY (column, ...) AS SELECT ...; compute any formula, such as a month, as a column of the table");
        }
        List<String> names = Lists.map(items, item -> item.at(0).text());
        if (Lists.grouped(names, name -> name.toLowerCase(Locale.ROOT)).size() < names.size()) {
            throw new Refusal(statement.line(), "PARTITIONED BY has a column twice");
        }
        return names;
    }

    /** The check that counts its partitions, so that neither the plan nor the cluster decides whether there are too many. */
    static Definition boundOf(Definition table, Fragment statement) {
        return new Definition(
                        Definition.Kind.CHECK,
                        "partitions of " + table.name(),
                        List.of(),
                        false,
                        statement.slice(0, 1),
                        table.line())
                .withBody("SELECT error(%s) FROM (SELECT DISTINCT %s FROM %s) HAVING count(*) > %d"
                        .formatted(
                                Sql.literal(Partitioning.tooMany(table.name(), table.partitionedBy())),
                                Sql.commas(table.partitionedBy(), Sql::identifier),
                                Sql.identifier(table.name()),
                                Partitioning.MOST_PARTITIONS));
    }

    /** The names as the table spells them. */
    public static List<String> among(List<Column> columns, Definition table) {
        return Lists.map(table.partitionedBy(), name -> {
            Column column = columns.stream()
                    .filter(each -> Spelling.same(each.name(), name))
                    .findFirst()
                    .orElseThrow(() -> new Refusal("the table %s has no column %s to be partitioned by; it has %s"
                            .formatted(table.name(), name, Sql.commas(columns, Column::name))));
            if (!Partitioning.KINDS.contains(column.type().kind())) {
                throw new Refusal(
                        "the column %s is %s, and PARTITIONED BY takes only texts, dates, signed integers and truth values; cast it to one of those"
                                .formatted(column.name(), column.type()));
            }
            return column.name();
        });
    }
}
