package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.VarianceGuard;
import reckon.sql.database.Types;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB 1.5 raises if a variance is not finite. 2.0 answers NaN, which is greater than any cap. The guard stands on the
 * result, since a filter or a frame may leave the bad value out.
 *
 * <pre>
 * stddev(x)         =>  (stddev(x))."finite variance"()
 * regr_slope(y, x)  =>  (regr_slope(y, x))."finite variance"(regr_sxx(y, x))
 * </pre>
 */
public record FiniteVariances() implements Mend {

    private static final Pattern VARIANCE =
            Pattern.compile("(list_)?(stddev|variance|(stddev|var)_(pop|samp)|sem)|regr_s(xx|yy)");

    /** These are NaN for constant values too, so the variances of x and y are computed beside them. */
    private static final Map<String, String> DIVISORS = Map.of(
            "corr", "%1$s + %2$s",
            "regr_r2", "CASE WHEN %1$s = 0 THEN 0 ELSE %1$s + %2$s END",
            "regr_slope", "%1$s",
            "regr_intercept", "%1$s");

    /** A plan does not tell which of its calls have a guard. */
    @Override
    public boolean isFaulty(JsonNode node) {
        return false;
    }

    @Override
    public boolean hidesIn(Mends.Query query) {
        List<String> functions = query.texts().stream()
                .flatMap(sql -> unguardedIn(sql).stream().map(call -> ReleasedCalls.meant(sql, call)))
                .toList();
        if (functions.isEmpty()) {
            return false;
        }
        return functions.stream().anyMatch(function -> function.startsWith("list_"))
                || query.planWith(query.statement().body().text()).stream()
                        .flatMap(plan -> Nodes.all(plan).stream())
                        .filter(node -> needsGuard(Nodes.function(node)))
                        .flatMap(FiniteVariances::uncastArguments)
                        .anyMatch(value ->
                                Nodes.text(Types.declared(value), "id").matches("FLOAT|DOUBLE|VARCHAR|VARIANT"));
    }

    private static Stream<JsonNode> uncastArguments(JsonNode call) {
        return Nodes.list(call, "children").stream()
                .map(value -> Nodes.type(value).equals("OPERATOR_CAST") ? Nodes.child(value, 0) : value);
    }

    private static boolean needsGuard(String function) {
        return VARIANCE.matcher(function).matches() || DIVISORS.containsKey(function);
    }

    private static boolean hasCheckedValues(Fragment sql, int call) {
        return sql.items(call + 1).stream().anyMatch(value -> value.callAt(0).equals(VarianceGuard.CHECK_VALUE));
    }

    /** The outermost ones. */
    private static List<Integer> unguardedIn(Fragment sql) {
        List<Integer> calls = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            if (needsGuard(ReleasedCalls.meant(sql, call))
                    && !HidingMacros.namesTable(sql, call)
                    && !hasCheckedValues(sql, call)) {
                int last = sql.endOfCall(call);
                int dot = sql.at(last + 1).is(")") ? last + 2 : last + 1;
                if (sql.callAt(dot + 1).equals(VarianceGuard.GUARD)) {
                    last = sql.closing(dot + 2);
                } else {
                    calls.add(call);
                }
                call = last;
            }
        }
        return calls;
    }

    @Override
    public String rewritten(Fragment sql) {
        return sql.text(
                unguardedIn(sql).stream().map(call -> guarded(sql, call)).toList());
    }

    /** A PIVOT takes one aggregate for each column, so there the values are checked, even those that it leaves out. */
    @Override
    public String rewritten(Mends.Query query) {
        String exact = rewritten(query.statement().body());
        return query.planWith(exact).isPresent()
                ? exact
                : rewritten(Fragment.of(withCheckedValues(query.statement().body())));
    }

    private static String withCheckedValues(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call : Lists.filter(unguardedIn(sql), call -> DIVISORS.containsKey(sql.callAt(call)))) {
            int first =
                    call + (sql.at(call + 2).is("distinct") || sql.at(call + 2).is("all") ? 3 : 2);
            int end = sql.next(first, "order");
            edits.add(new Fragment.Edit(
                    first,
                    end - 1,
                    Sql.commas(
                            sql.items(first, end),
                            value -> Sql.identifier(VarianceGuard.CHECK_VALUE) + "(" + value.text() + ")")));
        }
        return sql.text(edits);
    }

    private Fragment.Edit guarded(Fragment sql, int call) {
        int last = sql.endOfCall(call);
        String rest = rewritten(sql.slice(call + 1, last + 1));
        String divisors = DIVISORS.getOrDefault(sql.callAt(call), "");
        int first = sql.startOfName(call);
        if (sql.at(first - 1).is(".")) {
            if (!divisors.isEmpty()) {
                throw new Refusal(refusal());
            }
            return new Fragment.Edit(call + 1, last, rest + "." + Sql.identifier(VarianceGuard.GUARD) + "()");
        }
        String before = first < call ? sql.slice(first, call).text() : "";
        String variances = divisors.formatted(before + "regr_sxx" + rest, before + "regr_syy" + rest);
        return new Fragment.Edit(
                first,
                last,
                "(%s).%s(%s)"
                        .formatted(before + sql.callAt(call) + rest, Sql.identifier(VarianceGuard.GUARD), variances));
    }

    @Override
    public String refusal() {
        return "a variance or correlation of DOUBLE fails on NaN, and this one cannot be checked; write it as"
                + " corr(y, x) AS name in a SELECT, with OVER outside a macro";
    }
}
