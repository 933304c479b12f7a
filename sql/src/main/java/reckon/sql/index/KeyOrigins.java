package reckon.sql.index;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Spelling;
import reckon.sql.Limits;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.write.SqlWriter;

/** Where the keys of an index come from: drawn values are refused, and keys that need no input are computed at once. */
public final class KeyOrigins {
    public static final String FOR_A_PERIOD = "For a day or month, write current_date::TIMESTAMPTZ in place of now(),"
            + " which keeps the keys' values, or give the period with --set";

    /** The ledger keeps constant keys for good, so more than these go into files. */
    private static final int MOST_CONSTANT_KEYS = 32;

    private static final int LONGEST_CONSTANT = 200;

    private final List<Step> steps;
    private final Set<Column> drawn;
    private final Set<String> constantSteps = new HashSet<>();

    public KeyOrigins(List<Step> steps) {
        this.steps = steps;
        drawn = Derived.fromDraws(steps);
        for (Step step : steps) {
            if (step.body().operators().allMatch(this::isConstant)) {
                constantSteps.add(step.name());
            }
        }
    }

    /** The names of each output's columns that are computed from next_number, random or uuid. */
    public SortedMap<String, List<String>> drawnOutputs() {
        SortedMap<String, List<String>> byTable = new TreeMap<>();
        for (Step step : Lists.filter(steps, each -> each.role() == Pipeline.Role.OUTPUT)) {
            byTable.put(step.name(), Lists.map(Lists.filter(step.body().columns(), drawn::contains), Column::name));
        }
        return byTable;
    }

    public void refuseDrawn(List<Column> keys) {
        refuse(keys, drawn, "next_number, random or uuid");
        refuse(keys, Derived.fromChance(steps), "a random order or a random choice of rows");
    }

    /** For steps that were bound with a marked clock. */
    public void refuseMarked(List<Column> keys) {
        for (Column key : Lists.filter(keys, Derived.fromMarks(steps)::contains)) {
            throw new Refusal(unsteady(key.name(), "the instant of the run") + ". " + FOR_A_PERIOD
                    + ". If now() only filters a recursive statement, filter in an earlier view");
        }
    }

    /** Whether a random value decides which rows the step has. */
    public boolean picksByChance(String name) {
        return Derived.picksByChance(steps, name);
    }

    /** Whether the step is of a statement at one of these lines, or reads one that is. */
    public boolean restsOn(String name, List<Integer> lines) {
        Set<String> found = new TreeSet<>(Spelling.ORDER);
        for (Step step : steps) {
            if (lines.contains(step.line())
                    || step.body()
                            .operators()
                            .anyMatch(rel -> rel instanceof Rel.Read read && found.contains(read.step()))) {
                found.add(step.name());
            }
        }
        return found.contains(name);
    }

    private static void refuse(List<Column> keys, Set<Column> unsteady, String origin) {
        for (Column key : Lists.filter(keys, unsteady::contains)) {
            throw new Refusal(unsteady(key.name(), origin));
        }
    }

    private static String unsteady(String key, String origin) {
        return "the column " + key + " is computed from " + origin + ", so a second"
                + " bill would have another key; index what is billed, such as an id of the input";
    }

    /** Null if it is for the workers to compute them, or to say what is wrong with them. */
    public @Nullable List<List<String>> constantKeys(String step, List<Column> keys, Session session) {
        if (!constantSteps.contains(step)) {
            return null;
        }
        List<String> values = new ArrayList<>();
        try {
            String query = "SELECT unnest([%s]) FROM (FROM (%s) LIMIT %d)"
                    .formatted(
                            Sql.commas(keys, key -> IndexStatement.text(Sql.name(key), key.type())),
                            select(step),
                            MOST_CONSTANT_KEYS + 1);
            for (String value : session.column(query)) {
                if (value == null
                        || value.length() > LONGEST_CONSTANT
                        || values.size() == MOST_CONSTANT_KEYS * keys.size()) {
                    return null;
                }
                values.add(value);
            }
        } catch (Refusal _) {
            return null;
        }
        return values.stream().gather(Gatherers.windowFixed(keys.size())).toList();
    }

    private String select(String step) {
        String sql = new SqlWriter(this::serve, 0)
                .select(Lists.filter(steps, each -> each.name().equals(step))
                        .getFirst()
                        .body());
        // A step is written out for each reader, which can double the text at every level.
        if (sql.length() > Limits.CHARACTERS) {
            throw new Refusal("the keys take too much SQL");
        }
        return sql;
    }

    private Optional<String> serve(Rel rel) {
        return rel instanceof Rel.Read read
                ? Optional.of("SELECT %s FROM (%s)"
                        .formatted(
                                read.columns().isEmpty()
                                        ? "true"
                                        : Sql.commas(
                                                read.assignments(),
                                                each -> SqlWriter.as(
                                                        SqlWriter.expression(each.value(), 0), each.column())),
                                select(read.step())))
                : Optional.empty();
    }

    /** Only operators that leave no choice of rows or values, so that workers that compute the table get the same. */
    private boolean isConstant(Rel rel) {
        return rel.columns().stream().noneMatch(drawn::contains)
                && switch (rel) {
                    case Rel.Read read -> constantSteps.contains(read.step());
                    case Rel.Filter filter -> !filter.predicate().makesChoice();
                    case Rel.Join join -> !join.condition().makesChoice();
                    case Rel.Aggregate aggregate -> aggregate.calls().isEmpty();
                    case Rel.Values _, Rel.Project _, Rel.Union _, Rel.Unnest _, Rel.Opaque _ -> true;
                    default -> false;
                };
    }
}
