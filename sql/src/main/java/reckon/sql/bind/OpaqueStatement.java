package reckon.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.cast.ComparedTexts;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.database.StrictCasts;
import reckon.sql.database.Types;
import reckon.sql.dialect.PlannedOnly;
import reckon.sql.lower.AsOfJoin;
import reckon.sql.lower.Clock;
import reckon.sql.lower.Context;
import reckon.sql.lower.ExprReader;
import reckon.sql.lower.Generators;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.lower.WindowDraws;
import reckon.sql.script.Definition;
import reckon.sql.script.GeneratedNames;
import reckon.sql.script.Variables;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import reckon.sql.write.ExprWriter;
import tools.jackson.databind.JsonNode;

/**
 * Wraps a statement that our operators cannot express, to run whole on one worker.
 *
 * @param plans gets the plan of each, by its operator's last column
 */
record OpaqueStatement(
        Context context,
        Tables tables,
        Names defined,
        ComparedTexts compared,
        Session strict,
        Session plain,
        BindSettings settings,
        Map<Column, JsonNode> plans) {
    /** @param sources the edits that put stand-ins in place of the statement's files */
    Relation wrap(Definition definition, List<Fragment.Edit> sources, JsonNode plan, String construct) {
        List<JsonNode> nodes = Nodes.all(plan);
        checkPlan(nodes, construct);
        context.zonedTimes().refuseIn(nodes, construct);
        PlannedOnly.formIn(plan, context).ifPresent(form -> {
            throw cannotShare(construct, form);
        });

        List<String> names = new ArrayList<>();
        List<Rel> inputs = new ArrayList<>();
        List<String> restored = new ArrayList<>();
        boolean sorts = nodes.stream().anyMatch(node -> Nodes.type(node).equals("LOGICAL_ORDER_BY"));
        List<JsonNode> scans = Lists.filter(nodes, node -> Nodes.function(node).equals("seq_scan"));
        for (List<JsonNode> ofTable : Lists.grouped(scans, PlanReader::table)) {
            String name = PlanReader.table(ofTable.getFirst());
            Relation table = tables.read(name);
            List<String> columns = asBound(name, table);
            boolean isAsBound = table.order().isEmpty()
                    && columns.equals(Lists.map(table.slots(), slot -> Sql.identifier(slot.name())));
            names.add(isAsBound ? name : name + " unordered");
            inputs.add(asScanned(table, ofTable));
            sorts |= !table.order().isEmpty();
            if (!isAsBound) {
                restored.add(restored(name, columns, table));
            }
        }
        checkNames(definition.body(), inputs, construct);
        List<Column> slots = Nodes.list(plan, "expressions").stream()
                .map(column -> context.columns().create(Nodes.text(column, "alias"), Types.of(column)))
                .toList();
        Column position = context.columns().create("position", Type.BIGINT);
        String query = GeneratedNames.asAliases(
                Fragment.of(definition.select(selfContained(definition.body(), sources))), plain);
        if (ComparedTexts.unproven(plan, context).findAny().isPresent()) {
            query = compared.withGuards(query)
                    .orElseThrow(() -> cannotShare(
                            construct, "a text that is taken for a number or a date in this way, without a cast"));
        }
        String written = WrittenCasts.withAllDigits(plain, query, plan);
        String sql = (restored.isEmpty() ? "" : "WITH " + String.join(", ", restored) + " ")
                + "SELECT *, row_number() OVER () FROM ("
                + WrittenCasts.guarded(plain, written, definition.line())
                + ")";
        boolean makesChoice = nodes.stream()
                .anyMatch(node -> Calls.CHOICES.contains(Nodes.function(node))
                        || Nodes.type(node).equals("LOGICAL_SAMPLE"));
        Rel opaque = new Rel.Opaque(
                sql, names, inputs, Lists.join(slots, List.of(position)), makesChoice, "it has " + construct);
        checkRunsAlone(opaque, construct);
        plans.put(position, plan);
        return new Relation(opaque, slots, sorts ? List.of(SortKey.ascending(position)) : List.of());
    }

    private static void checkPlan(List<JsonNode> nodes, String construct) {
        if (nodes.stream().anyMatch(ExprReader::isNextNumber)) {
            throw cannotShare(construct, "next_number");
        }
        if (nodes.stream().anyMatch(node -> WindowDraws.restored(node).isPresent())) {
            throw cannotShare(construct, "a window that is ordered by a random value");
        }
        if (nodes.stream().anyMatch(AsOfJoin::keepsRightRows)) {
            throw cannotShare(construct, "an ASOF RIGHT or FULL JOIN");
        }
    }

    /** These names would bind on a worker too, but to a built-in function and to the clock. */
    private void checkNames(Fragment query, List<Rel> inputs, String construct) {
        for (int index = 0; index < query.size(); index++) {
            if (defined.isMacro(query.callAt(index))) {
                throw cannotShare(construct, "a macro (" + query.callAt(index) + ")");
            }
        }
        if (Clock.hidesCallIn(query)) {
            throw cannotShare(construct, "ago after a dot");
        }
        Stream<String> columns =
                inputs.stream().flatMap(input -> input.columns().stream()).map(Column::name);
        Stream<String> quoted = query.tokens().stream()
                .filter(token -> token.kind() == Token.Kind.QUOTED_NAME)
                .map(Token::text);
        Stream.concat(columns, quoted)
                .filter(name -> Clock.isKeywordIn(query, name))
                .findFirst()
                .ifPresent(name -> {
                    throw cannotShare(construct, "a column named " + name + " without quotes");
                });
    }

    /** The table, then its sort keys. The columns that no scan reads keep their places, but are NULL. */
    private Rel asScanned(Relation table, List<JsonNode> scans) {
        List<Column> read = scans.stream()
                .flatMap(scan -> Generators.scanned(scan, table).slots().stream())
                .toList();
        List<Assignment> assignments = new ArrayList<>();
        for (Column slot : table.slots()) {
            assignments.add(
                    read.contains(slot)
                            ? Assignment.keep(slot)
                            : new Assignment(context.columns().copy(slot), new Expr.Literal(slot.type(), null)));
        }
        IntStream.range(0, table.order().size()).forEach(i -> {
            Column key = table.order().get(i).column();
            assignments.add(new Assignment(context.columns().create(keyName(table, i), key.type()), key.ref()));
        });
        return new Rel.Project(table.rel(), assignments);
    }

    /** Longer than any name of the table's own. */
    private static String keyName(Relation table, int index) {
        int longest = table.slots().stream()
                .mapToInt(slot -> slot.name().length())
                .max()
                .orElse(0);
        return "sort key " + index + "_".repeat(longest);
    }

    /** A bare NULL arrives as an INTEGER, which would make numbers of the texts beside it. */
    private List<String> asBound(String name, Relation table) {
        return IntStream.range(0, table.slots().size())
                .mapToObj(i -> {
                    Column slot = table.slots().get(i);
                    String column = Sql.identifier(slot.name());
                    String type = tables.columnsOf(name).get(i).type();
                    return type.equals(slot.type().sql())
                            ? column
                            : "CAST(%1$s AS %2$s) AS %1$s".formatted(column, type);
                })
                .toList();
    }

    /** The table with the types and the order that it was bound with. */
    private static String restored(String name, List<String> columns, Relation table) {
        List<String> keys = IntStream.range(0, table.order().size())
                .mapToObj(i -> Sql.identifier(keyName(table, i))
                        + ExprWriter.direction(table.order().get(i)))
                .toList();
        return Sql.identifier(name) + " AS MATERIALIZED (SELECT "
                + String.join(", ", columns) + " FROM "
                + Sql.identifier(name + " unordered") + (keys.isEmpty() ? "" : " ORDER BY " + String.join(", ", keys))
                + ")";
    }

    /** With the variables and the clock as literals. */
    private String selfContained(Fragment query, List<Fragment.Edit> sources) {
        // A bare string, like the variable, takes the type of what it is compared with.
        List<Fragment.Edit> values = new ArrayList<>(context.clock().edits(query));
        for (int index = 0; index < query.size(); index++) {
            if (query.callAt(index).equals("getvariable")) {
                String value = Variables.variable(
                                settings.variables(), query.at(index + 2).text())
                        .orElseThrow();
                values.add(new Fragment.Edit(index, index + 3, "(" + Sql.literal(value) + ")"));
            }
        }
        values.removeIf(value ->
                sources.stream().anyMatch(source -> source.first() <= value.first() && value.last() <= source.last()));
        return query.text(Lists.join(sources, values));
    }

    /** A worker's database has none of the pipeline's macros or tables. */
    private void checkRunsAlone(Rel opaque, String construct) {
        JsonNode plan;
        try {
            plan = Rebinding.bind(plain, opaque);
        } catch (Refusal e) {
            throw cannotShare(construct, "a macro or a name with a schema (" + e.getMessage() + ")");
        }
        if (Nodes.all(plan).stream().anyMatch(Clock::isRead)) {
            throw cannotShare(construct, "age() of one argument");
        }
        StrictCasts.requireNoPartialConstant(strict, Rebinding.sql(opaque), false);
        if (!WrittenCasts.check(plan, context, plain)) {
            throw cannotShare(
                    construct,
                    "a cast of text to a date or time that is implicit, by from_json, or inside a list, struct, ENUM or VARIANT");
        }
    }

    private static Refusal cannotShare(String construct, String other) {
        return new Refusal("a statement with " + construct + " runs whole on one worker, and cannot also use " + other
                + "; split it into two statements");
    }
}
