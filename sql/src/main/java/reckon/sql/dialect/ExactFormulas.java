package reckon.sql.dialect;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.database.Types;
import reckon.sql.exact.Program;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB divides DECIMALs and integers as DOUBLEs, so a rounded quotient can be a cent off. A rounded or cast formula of
 * exact numbers is computed as one fraction instead. It keeps its type.
 *
 * <pre>
 * round(gross - gross / (1 + rate), 2)  =>  "exact double"('? ? ? / - ? round', gross, gross, (1 + rate), 2)
 * </pre>
 *
 * <p>Only a plan has the operands' types, so the rewritten text is bound on trial. A formula stays as it is written if one
 * of them is inexact, or if its parts do not bind, as with {@code round(a / b) ... GROUP BY a / b}. It then rounds a DOUBLE,
 * by the rule of {@link reckon.sql.exact.Rounding}.
 */
record ExactFormulas(Map<String, Definition> macros) implements Mend {
    private static final String EXACT = "DECIMAL|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|NULL|BLOB";

    /** The text decides, since no plan shows a formula of constants. */
    @Override
    public boolean isFaulty(JsonNode node) {
        return false;
    }

    @Override
    public boolean hidesIn(Mends.Query query) {
        return query.texts().stream().flatMap(sql -> sql.tokens().stream()).anyMatch(Formula::divides)
                && query.texts().stream().anyMatch(ExactFormulas::rounds);
    }

    private static boolean rounds(Fragment sql) {
        return IntStream.range(0, sql.size())
                .anyMatch(index -> Operand.startingAt(sql, index).stream().anyMatch(ExactCalls::rounds));
    }

    /** A macro is written out where it is called, since its types differ from call to call. */
    @Override
    public String rewritten(Fragment macro) {
        return macro.text();
    }

    @Override
    public String rewritten(Mends.Query query) {
        Fragment sql = TrueDivisions.speltIn(
                query, PlainForms.withSearchedCases(PlainForms.withCastElements(WrittenOut.of(query, macros))));
        FormulaKeys names = new FormulaKeys(sql);
        Set<String> kept = new HashSet<>();
        while (true) {
            ExactCalls trial = new ExactCalls(names, key -> !kept.contains(key), true);
            String marked = trial.text(sql);
            if (kept.containsAll(trial.keys())) {
                return query.statement().body().text();
            }
            Optional<Verdict> verdict = query.planWith(marked).map(ExactFormulas::verdictOn);
            if (verdict.isPresent() && names.split(verdict.get().mixed())) {
                continue;
            }
            if (!kept.addAll(verdict.map(Verdict::inexact).orElseGet(() -> unbound(query, sql, names, kept)))) {
                return verdict.isPresent()
                        ? new ExactCalls(names, key -> !kept.contains(key), false).text(sql)
                        : query.statement().body().text();
            }
        }
    }

    /** The keys of the formulas that do not bind once they are rewritten. Inner ones are tried first. */
    private static Set<String> unbound(Mends.Query query, Fragment sql, FormulaKeys names, Set<String> kept) {
        ExactCalls all = new ExactCalls(names, _ -> false, false);
        var _ = all.text(sql);
        Set<String> chosen = new HashSet<>();
        Set<String> unbound = new HashSet<>();
        for (String key : Lists.filter(List.copyOf(all.keys().reversed()), key -> !kept.contains(key))) {
            chosen.add(key);
            if (query.planWith(new ExactCalls(names, chosen::contains, true).text(sql))
                    .isEmpty()) {
                chosen.remove(key);
                unbound.add(key);
            }
        }
        return unbound;
    }

    /** @param mixed the keys that stand for exact formulas and for others */
    private record Verdict(Set<String> inexact, Set<String> mixed) {}

    /** One key may stand for several formulas, as with COLUMNS. If some are exact, the others may have DOUBLEs. */
    private static Verdict verdictOn(JsonNode plan) {
        Set<String> exact = new HashSet<>();
        Set<String> withDoubles = new HashSet<>();
        Set<String> inexact = new HashSet<>();
        for (JsonNode call : Nodes.all(plan)) {
            markOf(call).ifPresent(mark -> {
                List<String> types = operandTypes(call);
                boolean isWhole = Stream.of(mark.words().split(" "))
                                .filter(Program.OPERAND::equals)
                                .count()
                        == Nodes.list(call, "children").size() - 1;
                if (!isWhole || !types.stream().allMatch(type -> type.matches(EXACT + "|DOUBLE"))) {
                    inexact.add(mark.key());
                } else if (mark.words().endsWith(Program.AGGREGATED)) {
                    if (hasDouble(call, mark.key())) {
                        inexact.add(mark.key());
                    }
                } else if (!Nodes.function(call).equals(ExactFunctions.FRACTION.function)) {
                    (hasDouble(call, mark.key()) ? withDoubles : exact).add(mark.key());
                }
            });
        }
        Set<String> mixed = new HashSet<>(exact);
        mixed.removeIf(key -> !inexact.contains(key) && !withDoubles.contains(key));
        withDoubles.removeAll(exact);
        inexact.addAll(withDoubles);
        return new Verdict(inexact, mixed);
    }

    /** Also in the branches of its choices. */
    private static boolean hasDouble(JsonNode call, String key) {
        return Nodes.all(call).stream()
                .filter(part ->
                        markOf(part).filter(mark -> mark.key().equals(key)).isPresent())
                .anyMatch(part -> operandTypes(part).contains("DOUBLE"));
    }

    private static List<String> operandTypes(JsonNode call) {
        return Nodes.list(call, "children").stream()
                .skip(1)
                .map(operand -> Nodes.text(Types.declared(operand), "id"))
                .toList();
    }

    private record Mark(String words, String key) {}

    private static Optional<Mark> markOf(JsonNode call) {
        if (Stream.of(ExactFunctions.values()).noneMatch(each -> each.function.equals(Nodes.function(call)))) {
            return Optional.empty();
        }
        String[] parts = Nodes.text(Nodes.child(call, 0).path("value"), "value").split(ExactCalls.MARK, 2);
        return parts.length == 2 ? Optional.of(new Mark(parts[0], parts[1])) : Optional.empty();
    }

    @Override
    public String refusal() {
        return "a rounded quotient is rewritten to be exact, and this one cannot be; give its column an alias";
    }
}
