package reckon.sql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import tools.jackson.databind.JsonNode;

/**
 * Holds to {@link WholeText} the casts that are in no plan, because DuckDB computes constant arguments as it binds. It
 * cannot compute a cast that fails, so the query is bound again with texts on which the casts in question do.
 */
final class FoldedCasts {
    /** No date, time or interval starts so. */
    private static final String MARK = "(marked) ";

    private static final Set<String> BUILDERS =
            Set.of("", "list_value", "array_value", "struct_pack", "row", "map", "to_json", "__cast");

    /** Between the values in the text of a list or struct, or in JSON. */
    private static final Pattern PUNCTUATION = Pattern.compile("[\\[\\]{}(),'\"=]|: ");

    /** @param text as it is to be bound */
    private record Macro(Definition definition, String written, String text) {}

    private final Session session;
    private final Map<String, String> variables;
    private final Map<String, Macro> macros = new LinkedHashMap<>();

    /** @param variables as they are set in the session */
    FoldedCasts(Session session, Map<String, String> variables) {
        this.session = session;
        this.variables = variables;
    }

    void createMacro(Definition definition, String text) {
        session.execute(definition.createMacro(text));
        macros.put(definition.key(), new Macro(definition, text, text));
    }

    /** The plan, or one in which no constant has lost a part of its text. An implicit cast that would is refused. */
    JsonNode wholePlan(String query, int line, JsonNode plan) {
        List<Macro> called = new ArrayList<>();
        List<Token> tokens = new ArrayList<>(Lexer.tokens(query));
        for (int index = 0; index < tokens.size(); index++) {
            Macro macro = macros.get(tokens.get(index).name());
            if (macro != null && !called.contains(macro)) {
                called.add(macro);
                tokens.addAll(Lexer.tokens(macro.text()));
            }
        }
        List<String> doubtful = Stream.concat(
                        tokens.stream()
                                .filter(token -> token.kind() == Token.Kind.STRING)
                                .map(Token::text),
                        variables.values().stream())
                .filter(WholeText::isDoubtful)
                .distinct()
                .toList();
        if (doubtful.isEmpty() && !mayCastComputedText(query, line, tokens, called)) {
            return plan;
        }
        WrittenCasts.checkLiterals(plan, query);
        Guarded guarded = new Guarded(WrittenCasts.guarded(session, query, line), Lists.map(called, this::guarded));
        checkImplicitCasts(guarded, doubtful, plan);
        return hasPartialConstant(guarded)
                ? bind(guarded, text -> text, List.of(), same -> session.plan(WrittenCasts.named(same, plan), line))
                : plan;
    }

    private boolean mayCastComputedText(String query, int line, List<Token> tokens, List<Macro> called) {
        return tokens.stream().anyMatch(token -> WholeText.of(token.name()).isPresent())
                && (WrittenCasts.castsComputedConstant(session, query, line)
                        || !Lists.map(called, this::guarded).equals(called));
    }

    private Macro guarded(Macro macro) {
        return new Macro(macro.definition(), macro.written(), WrittenCasts.guardedMacro(session, macro.written()));
    }

    /** With a guard on each explicit cast. That repeats operands, so it is kept out of plans that do not need it. */
    private record Guarded(String query, List<Macro> macros) {}

    /** The guard of a constant shows in the plan as its complaint, followed by the text. */
    private boolean hasPartialConstant(Guarded guarded) {
        try {
            return texts(bind(guarded, FoldedCasts::withoutAttempts, List.of(), query -> session.plan(query, 0)))
                    .anyMatch(WholeText::isJustComplaint);
        } catch (Refusal e) {
            return String.valueOf(e.getMessage()).contains(WholeText.COMPLAINT);
        }
    }

    /** An attempt that fails would be computed, and leave no trace. */
    private static String withoutAttempts(String text) {
        return edited(text, (sql, index) -> switch (sql.callAt(index)) {
            case "try_cast" -> Optional.of("CAST");
            case "try" -> Optional.of("coalesce");
            case "from_json", "json_transform" -> Optional.of("from_json_strict");
            default -> Optional.empty();
        });
    }

    private void checkImplicitCasts(Guarded guarded, List<String> texts, JsonNode unmarked) {
        if (texts.isEmpty()) {
            return;
        }
        JsonNode plan;
        try {
            plan = bind(guarded, text -> marked(withoutAttempts(text), texts), texts, query -> session.plan(query, 0));
        } catch (Refusal e) {
            if (texts.size() > 1) {
                checkImplicitCasts(guarded, texts.subList(0, texts.size() / 2), unmarked);
                checkImplicitCasts(guarded, texts.subList(texts.size() / 2, texts.size()), unmarked);
            } else {
                checkArgument(texts.getFirst(), String.valueOf(e.getMessage()), unmarked);
            }
            return;
        }
        for (JsonNode node : Nodes.all(plan)) {
            if (readsText(node) && isWrittenOut(Nodes.child(node, 0))) {
                List<WholeText> forms = formsIn(Types.declared(node));
                texts(Nodes.child(node, 0))
                        .filter(text -> text.contains(MARK) && !forms.isEmpty())
                        .forEach(text -> requireWhole(text.replace(MARK, ""), forms));
            }
        }
    }

    private static boolean readsText(JsonNode node) {
        return Nodes.type(node).equals("OPERATOR_CAST")
                ? WrittenCasts.readsText(node)
                : Nodes.function(node).endsWith("_strict");
    }

    /** The argument of a table function must be computed, so the cast's failure is the query's. */
    private static void checkArgument(String text, String failure, JsonNode plan) {
        if (!failure.contains(MARK) || failure.contains(WholeText.COMPLAINT)) {
            return;
        }
        if (failure.contains("to INTERVAL")) {
            requireWhole(text, List.of(WholeText.INTERVAL));
        } else if (failure.contains(" field ")) {
            List<WholeText> forms = Nodes.all(plan).stream()
                    .flatMap(node -> formsIn(node.path("parameters")).stream())
                    .filter(form -> form != WholeText.INTERVAL)
                    .toList();
            requireWhole(text, forms.isEmpty() ? List.of(WholeText.TIMESTAMP) : forms);
        }
    }

    /** A constant, or a list or struct of them. */
    private static boolean isWrittenOut(JsonNode operand) {
        return Nodes.all(operand).stream()
                .allMatch(node -> BUILDERS.contains(Nodes.function(node))
                        && !Nodes.type(node).equals("CASE_EXPR"));
    }

    /** Where it could be cast to any of several types, as in a struct, it must do for one. */
    private static void requireWhole(String text, List<WholeText> forms) {
        for (String value : text.matches("(?s)\\s*[\\[{(\"].*") ? PUNCTUATION.split(text) : new String[] {text}) {
            // A cast fails by itself on a text that starts with a word, so that one is for another field.
            if (WholeText.isDoubtful(value)
                    && !value.matches("(?s)\\s*\\p{L}.*")
                    && forms.stream().noneMatch(form -> form.matches(value))) {
                throw new Refusal(forms.getFirst().complaint() + value);
            }
        }
    }

    private static List<WholeText> formsIn(JsonNode types) {
        return Nodes.all(types).stream()
                .flatMap(node -> WholeText.of(Nodes.text(node, "id")).stream())
                .toList();
    }

    private static Stream<String> texts(JsonNode plan) {
        return Nodes.all(plan).stream().map(node -> Nodes.text(node, "value"));
    }

    /** A typed literal, such as {@code TIME '03:15'}, has been checked with the explicit casts. */
    private static String marked(String text, List<String> texts) {
        Set<String> chosen = Set.copyOf(texts);
        return edited(
                text,
                (sql, index) -> Optional.of(sql.at(index))
                        .filter(token -> token.kind() == Token.Kind.STRING && chosen.contains(token.text()))
                        .filter(_ -> WholeText.of(sql.at(index - 1).name()).isEmpty()
                                && !sql.at(index - 1).is("zone"))
                        .map(token -> Sql.literal(MARK + token.text())));
    }

    private interface Replacement {
        Optional<String> of(Fragment sql, int index);
    }

    private static String edited(String text, Replacement replacement) {
        Fragment sql = new Fragment(text, Lexer.tokens(text));
        return sql.text(IntStream.range(0, sql.size())
                .boxed()
                .flatMap(index -> replacement.of(sql, index).map(to -> new Fragment.Edit(index, index, to)).stream())
                .toList());
    }

    /** Binds the edited query while the macros are edited too, and the variables with these values are marked. */
    private JsonNode bind(
            Guarded guarded, UnaryOperator<String> edit, List<String> marked, Function<String, JsonNode> binder) {
        Map<String, String> values = new LinkedHashMap<>(variables);
        values.replaceAll((_, value) -> marked.contains(value) ? MARK + value : value);
        try {
            session.setVariables(values);
            guarded.macros().forEach(macro -> replace(macro.definition(), edit.apply(macro.text())));
            return binder.apply(edit.apply(guarded.query()));
        } finally {
            session.setVariables(variables);
            for (Macro macro : guarded.macros()) {
                replace(macro.definition(), macro.written());
            }
        }
    }

    private void replace(Definition macro, String text) {
        session.execute("CREATE OR REPLACE TEMP MACRO " + Sql.identifier(macro.name()) + text);
    }
}
