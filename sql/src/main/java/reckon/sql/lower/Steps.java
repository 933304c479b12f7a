package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.sql.Limits;
import reckon.sql.Refusal;

/** Collects the steps of a pipeline: one for each statement, and one for each part that a statement reads twice. */
public final class Steps {
    /** A part stays a step of its own from this depth on, so that a long chain of CTEs is no deep tree. */
    private static final int DEEPEST_INLINED = 40;

    private final ColumnFactory columns;
    private final List<Step> finished = new ArrayList<>();
    private final List<Step> parts = new ArrayList<>();
    private final Set<String> names = new HashSet<>();
    private final Map<List<Expr>, Column> drawn = new HashMap<>();
    private final ExactDomains domains;
    private int numberings;

    /** Rows that can be read any number of times. */
    public record Shared(String step, Relation body) {}

    public Steps(ColumnFactory columns) {
        this.columns = columns;
        this.domains = new ExactDomains(columns);
    }

    public List<Step> all() {
        return List.copyOf(finished);
    }

    /** The wish, or if it is taken, the wish with a number. */
    public String claim(String wish) {
        String name = wish;
        for (int attempt = 2; !names.add(name.toLowerCase(Locale.ROOT)); attempt++) {
            name = wish + " " + attempt;
        }
        return name;
    }

    public ExactDomains domains() {
        return domains;
    }

    public int nextNumbering() {
        return numberings++;
    }

    /** The result of each call of next_number so far, by its arguments. */
    public Map<List<Expr>, Column> drawn() {
        return drawn;
    }

    /** Makes a part of the current statement a step. */
    public Shared share(String wish, Relation body) {
        Shared shared = new Shared(claim(wish), body);
        parts.add(new Step(shared.step(), Role.VIEW, body.rel(), 0));
        return shared;
    }

    public Relation read(Shared shared) {
        Relation body = shared.body();
        List<Column> origins = List.copyOf(body.needed());
        List<Column> copies = origins.stream().map(columns::copy).toList();
        Map<Column, Column> copyOf = new HashMap<>();
        IntStream.range(0, origins.size()).forEach(i -> copyOf.put(origins.get(i), copies.get(i)));
        UnaryOperator<Column> copy = column -> copyOf.getOrDefault(column, column);
        return new Relation(
                new Rel.Read(shared.step(), copies, origins),
                body.slots().stream().map(copy).toList(),
                body.order().stream()
                        .map(key -> new SortKey(copy.apply(key.column()), key.descending(), key.nullsFirst()))
                        .toList());
    }

    public void discardParts() {
        parts.clear();
    }

    /** The statement's steps, its own last. Parts that it reads once are put in place, and unread ones dropped. */
    public List<Step> assemble(Step statement) {
        Map<String, Integer> readers = new HashMap<>();
        countReads(statement.body(), readers);
        for (Step part : parts.reversed()) {
            if (readers.containsKey(part.name())) {
                countReads(part.body(), readers);
            }
        }
        Map<String, Rel> inlined = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Step part : parts) {
            Rel body = inline(domains.apply(part.body()), inlined);
            int reads = readers.getOrDefault(part.name(), 0);
            if (reads == 1 && body.depth() < DEEPEST_INLINED) {
                inlined.put(part.name(), body);
            } else if (reads > 0) {
                steps.add(new Step(part.name(), Role.VIEW, body, statement.line()));
            }
        }
        steps.add(statement.withBody(inline(domains.apply(statement.body()), inlined)));
        parts.clear();
        if (steps.stream().anyMatch(step -> step.body().depth() > Limits.OPERATOR_DEPTH)) {
            throw new Refusal("the statement nests more than " + Limits.OPERATOR_DEPTH
                    + " operators, such as joins and subqueries; make a part of it a view");
        }
        return steps.stream()
                .map(step -> step.withBody(MarkJoins.simplify(step.body())))
                .toList();
    }

    public void add(List<Step> steps) {
        finished.addAll(steps);
    }

    private static void countReads(Rel rel, Map<String, Integer> readers) {
        if (rel instanceof Rel.Read read) {
            readers.merge(read.step(), 1, Integer::sum);
        }
        rel.inputs().forEach(input -> countReads(input, readers));
    }

    private static Rel inline(Rel rel, Map<String, Rel> bodies) {
        if (!(rel instanceof Rel.Read read) || !bodies.containsKey(read.step())) {
            return rel.mapInputs(input -> inline(input, bodies));
        }
        List<Assignment> renames = read.assignments();
        Rel body = bodies.get(read.step());
        return renames.isEmpty() ? body : new Rel.Project(body, renames);
    }
}
