package reckon.sql.dialect;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
        ExactCalls.Forms forms = new ExactCalls.Forms(new HashSet<>(), new HashSet<>());
        Set<String> kept = new HashSet<>();
        while (true) {
            ExactCalls trial = new ExactCalls(names, forms, key -> !kept.contains(key), true);
            String marked = trial.text(sql);
            if (kept.containsAll(trial.keys())) {
                return query.statement().body().text();
            }
            Optional<Verdict> verdict = query.planWith(marked).map(ExactFormulas::verdictOn);
            if (verdict.isEmpty()) {
                if (!settleUnbound(query, sql, names, forms, kept)) {
                    return query.statement().body().text();
                }
            } else if (!names.split(verdict.get().mixed())
                    && !forms.typed().addAll(verdict.get().withFloats())
                    && !kept.addAll(verdict.get().inexact())) {
                return new ExactCalls(names, forms, key -> !kept.contains(key), false).text(sql);
            }
        }
    }

    /**
     * A formula that does not bind once it is rewritten is packed, or else kept. Inner ones are tried first.
     *
     * @return whether there was a new one
     */
    private static boolean settleUnbound(
            Mends.Query query, Fragment sql, FormulaKeys names, ExactCalls.Forms forms, Set<String> kept) {
        ExactCalls all = new ExactCalls(names, forms, _ -> false, false);
        var _ = all.text(sql);
        Set<String> chosen = new HashSet<>();
        BooleanSupplier binds = () -> query.planWith(new ExactCalls(names, forms, chosen::contains, true).text(sql))
                .isPresent();
        boolean isNew = false;
        for (String key : Lists.filter(List.copyOf(all.keys().reversed()), key -> !kept.contains(key))) {
            chosen.add(key);
            if (!binds.getAsBoolean()) {
                isNew = true;
                if (!forms.packed().add(key) || !binds.getAsBoolean()) {
                    chosen.remove(key);
                    kept.add(key);
                }
            }
        }
        return isNew;
    }

    /**
     * @param mixed the keys that stand for exact formulas and for others
     * @param withFloats those of them whose others have FLOATs
     */
    private record Verdict(Set<String> inexact, Set<String> mixed, Set<String> withFloats) {}

    /** One key may stand for several formulas, as with COLUMNS. If some are exact, the others are computed in DOUBLEs. */
    private static Verdict verdictOn(JsonNode plan) {
        Set<String> withFloats = new HashSet<>();
        Set<String> exact = new HashSet<>();
        Set<String> withDoubles = new HashSet<>();
        Set<String> sumsExactly = new HashSet<>();
        Set<String> sumsDoubles = new HashSet<>();
        Set<String> inexact = new HashSet<>();
        for (JsonNode call : Nodes.all(plan)) {
            markOf(call).ifPresent(mark -> {
                List<String> types = operandTypes(call);
                boolean isWhole = Stream.of(mark.words().split(" "))
                                .filter(Program.OPERAND::equals)
                                .count()
                        == Nodes.list(call, "children").size() - 1;
                if (types.contains("FLOAT")) {
                    withFloats.add(mark.key());
                }
                if (!isWhole || !types.stream().allMatch(type -> type.matches(EXACT + "|DOUBLE|FLOAT"))) {
                    inexact.add(mark.key());
                } else if (mark.words().endsWith(Program.AGGREGATED)) {
                    (hasDouble(call, mark.key()) ? sumsDoubles : sumsExactly).add(mark.key());
                } else if (!Nodes.function(call).equals(ExactFunctions.FRACTION.function)) {
                    (hasDouble(call, mark.key()) ? withDoubles : exact).add(mark.key());
                }
            });
        }
        Set<String> mixed = new HashSet<>(exact);
        mixed.removeIf(key -> !inexact.contains(key) && !withDoubles.contains(key) && !sumsDoubles.contains(key));
        withDoubles.removeAll(exact);
        inexact.addAll(withDoubles);
        sumsDoubles.removeIf(
                key -> sumsExactly.contains(key) && List.of(key.split(" ")).contains("columns"));
        inexact.addAll(sumsDoubles);
        withFloats.removeAll(inexact);
        return new Verdict(inexact, mixed, withFloats);
    }

    /** Also in the branches of its choices. */
    private static boolean hasDouble(JsonNode call, String key) {
        return Nodes.all(call).stream()
                .filter(part ->
                        markOf(part).filter(mark -> mark.key().equals(key)).isPresent())
                .flatMap(part -> operandTypes(part).stream())
                .anyMatch(type -> type.matches("DOUBLE|FLOAT"));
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
