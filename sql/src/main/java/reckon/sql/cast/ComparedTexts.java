package reckon.sql.cast;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.lower.MarkedCasts;
import reckon.sql.script.Definition;
import reckon.sql.script.MacroCalls;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * A text that is compared with a number or a date gets that type, so that 2.60 would equal 3, and noon its day. So
 * does the default of {@code lag}. Such a cast must drop nothing. Only one that is written out may.
 *
 * <p>Beside a guessed integer it must not drop a leading zero either: tonight's customer 12 would join both 12 and 012.
 */
public final class ComparedTexts {
    private static final String PARAMETER = "compared text";

    private static final String GUESSED = "BIGINT|HUGEINT";

    private static final Pattern SEARCHES = Pattern.compile(
            "contains|(list|array|map)_(contains|has|position|indexof)|map_extract(_value)?|element_at");

    private static final Set<String> RESIZES = Set.of("list_resize", "array_resize");

    private final Session session;
    private final Context context;
    private final ExplicitCasts explicit;
    private final BooleanSupplier guessesIntegers;

    /**
     * @param session binds the user's SQL
     * @param guessesIntegers whether one of the sources so far does
     */
    public ComparedTexts(Session session, Context context, BooleanSupplier guessesIntegers) {
        this.guessesIntegers = guessesIntegers;
        this.session = session;
        this.context = context;
        this.explicit = new ExplicitCasts(session);
    }

    public void define(Definition macro, String statement) {
        explicit.define(macro, statement);
    }

    /** The syntax trees of a query, of all macros, and of its calls of them. */
    public List<JsonNode> treesFor(String query) {
        JsonNode tree = session.syntaxTree(query, 0);
        return Lists.join(List.of(tree), explicit.calls().bodiesFor(tree));
    }

    public MacroCalls macros() {
        return explicit.calls();
    }

    /** Marks those casts in the query's plan, and refuses the ones that DuckDB may have computed already. */
    public void guard(JsonNode plan, String query) {
        JsonNode tree = session.syntaxTree(query, 0);
        mark(plan, tree);
        if (guessesIntegers.getAsBoolean()) {
            Set<JsonNode> safe = besideNoGuess(plan);
            Nodes.all(plan).stream().filter(node -> !safe.contains(node)).forEach(ComparedTexts::refuseBareCode);
        }
        FoldedComparisons.in(session, tree, explicit.macros()).forEach(this::checkConstant);
    }

    /**
     * For SQL that runs as it is written: the query with a guard around the operand of each marked cast. Empty if one of
     * them has no place in its text, as with {@code USING} or in a macro.
     */
    public Optional<String> withGuards(String query) {
        try {
            JsonNode tree = session.syntaxTree(query, 0);
            Map<String, String> guards = new HashMap<>();
            unguarded(query).forEach(cast -> {
                Expr text = new Expr.Template(
                        List.of(Sql.identifier(PARAMETER)), List.of(), Types.of(Nodes.child(cast, 0)));
                String guard = SqlWriter.expression(MarkedCasts.guarded(text, cast), 0);
                guards.put(Nodes.position(cast), Types.of(cast).isExact() ? "\"all digits\"(" + guard + ")" : guard);
            });
            // A macro may use its argument as a text too.
            Nodes.all(tree).stream()
                    .filter(node -> explicit.macros().contains(Nodes.text(node, "function_name")))
                    .flatMap(call -> Nodes.all(call.path("arguments")).stream())
                    .forEach(part -> guards.remove(Nodes.position(part)));
            return Optional.of(WrittenCasts.through(query, tree, Sql.identifier(PARAMETER), guards))
                    .filter(guarded -> unguarded(guarded).findAny().isEmpty());
        } catch (Refusal | Untranslatable _) {
            return Optional.empty();
        }
    }

    private Stream<JsonNode> unguarded(String query) {
        JsonNode plan = session.plan(query, 0);
        mark(plan, session.syntaxTree(query, 0));
        return unproven(plan, context)
                .filter(cast -> Nodes.all(cast).stream()
                        .noneMatch(part -> Nodes.text(part, "value").contains(MarkedCasts.COMPLAINT)));
    }

    /** {@link CutConstants} has the casts of a bare string. */
    private void mark(JsonNode plan, JsonNode tree) {
        List<JsonNode> casts = Nodes.all(plan).stream()
                .flatMap(node -> converted(node).stream())
                .filter(side -> Nodes.type(side).equals("OPERATOR_CAST")
                        && Nodes.text(Types.declared(side), "id").matches("DATE|" + CutConstants.EXACT_TYPES)
                        && Nodes.text(Types.declared(Nodes.child(side, 0)), "id")
                                .matches("VARCHAR|ENUM")
                        && !CutConstants.isOfBareString(side))
                .toList();
        if (!casts.isEmpty()) {
            Set<JsonNode> safe = besideNoGuess(plan);
            casts.stream()
                    .filter(explicit.in(tree).negate())
                    .forEach(cast -> MarkedCasts.mark(
                            cast, mayBeGuessed(cast) && !safe.contains(cast) && guessesIntegers.getAsBoolean()));
        }
    }

    /** A guess has one of these types, and a number such as the one in {@code month = 1} has not. */
    private static boolean mayBeGuessed(JsonNode cast) {
        return Nodes.text(Types.declared(cast), "id").matches(GUESSED);
    }

    /** The sides of the comparisons that read no column with such a type in it, as {@code month(day) = '01'} does not. */
    private static Set<JsonNode> besideNoGuess(JsonNode plan) {
        Set<JsonNode> safe = Collections.newSetFromMap(new IdentityHashMap<>());
        Nodes.all(plan).stream()
                .map(ComparedTexts::sides)
                .filter(sides -> sides.stream()
                        .flatMap(side -> Nodes.all(side).stream())
                        .filter(part -> Nodes.type(part).endsWith("_REF"))
                        .flatMap(column -> Types.idsIn(column).stream())
                        .noneMatch(type -> type.matches(GUESSED)))
                .forEach(safe::addAll);
        return safe;
    }

    private static void refuseBareCode(JsonNode node) {
        if (CutConstants.isOfBareString(node)
                && mayBeGuessed(node)
                && Pattern.compile(MarkedCasts.LEADING_ZERO)
                        .matcher(CutConstants.textOf(node))
                        .find()) {
            throw new Refusal(Sql.literal(CutConstants.textOf(node)) + " is read as a " + Types.of(node) + " "
                    + MarkedCasts.BESIDE_A_GUESS);
        }
    }

    /** The operands that DuckDB converts unasked even if they are texts and no bare strings. */
    private static List<JsonNode> converted(JsonNode node) {
        if (Nodes.text(node, "expression_class").equals("BOUND_WINDOW")) {
            List<JsonNode> offsets = List.of(node.path("start_expr"), node.path("end_expr"));
            boolean hasDefault = Nodes.type(node).matches("WINDOW_(LAG|LEAD)");
            return hasDefault ? List.of(Nodes.child(node, 2)) : offsets;
        }
        if (Nodes.type(node).equals("LOGICAL_RECURSIVE_CTE")) {
            return Nodes.list(Nodes.child(node, 1), "expressions");
        }
        return RESIZES.contains(Nodes.function(node)) ? Nodes.list(node, "children") : sides(node);
    }

    /** What the node compares, if anything. */
    static List<JsonNode> sides(JsonNode node) {
        if (node.has("comparison")) {
            return List.of(node.path("left"), node.path("right"));
        }
        return Nodes.type(node).startsWith("COMPARE_") || searches(Nodes.function(node))
                ? Nodes.list(node, "children")
                : List.of();
    }

    static boolean searches(String function) {
        return !function.isEmpty() && SEARCHES.matcher(function).matches();
    }

    /** The marked casts of a plan that are not of a constant that fits. */
    public static Stream<JsonNode> unproven(JsonNode plan, Context context) {
        return Nodes.all(plan).stream().filter(MarkedCasts::isMarked).filter(cast -> {
            try {
                return Nodes.all(cast).stream()
                                .anyMatch(part -> Nodes.type(part).endsWith("_REF"))
                        || !(context.reader(List.of()).read(cast) instanceof Expr.Literal);
            } catch (Untranslatable _) {
                return true;
            }
        });
    }

    private void checkConstant(String comparison) {
        JsonNode plan;
        try {
            plan = session.plan(comparison, 0);
        } catch (Refusal _) {
            // It is a table macro's call, or stands in a CTE that is never bound.
            return;
        }
        CutConstants.check(plan);
        mark(plan, session.syntaxTree(comparison, 0));
        if (unproven(plan, context).findAny().isPresent()) {
            throw new Refusal("a text in " + comparison.substring("SELECT ".length())
                    + " is read as a type which cannot hold all of it; cast it to the type that is meant");
        }
    }
}
