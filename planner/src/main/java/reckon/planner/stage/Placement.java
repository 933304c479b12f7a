package reckon.planner.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TopRanks;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.planner.Rule;
import reckon.planner.estimate.Costs;
import reckon.planner.estimate.Estimator;
import reckon.planner.estimate.StoredShare;

/** Walks a pipeline once, and decides where each operator runs. */
final class Placement {
    /** An operator that explain shows. */
    record Listed(String step, Rel operator, Placed placed) {}

    private final Pipeline pipeline;
    private final StepNames names;
    private final Context context;
    private final Graph graph;
    private final Exchanges exchanges;
    private final Estimator estimator;
    private final Orderings orderings;
    private final MoveRowsOnce moves;
    private final SkippedBranches branches;
    private final Map<String, Rows> steps = new HashMap<>();
    private final Map<String, MoveRowsOnce.Moved> moved = new HashMap<>();
    private final Set<Rel> numberedWindows = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Rel, TopRanks> topRanks = new IdentityHashMap<>();
    private final List<Listed> operators = new ArrayList<>();

    Placement(Pipeline pipeline, StepNames names, Context context, SkippedBranches branches) {
        this.branches = branches;
        this.names = names;
        this.pipeline = pipeline;
        this.context = context;
        graph = context.graph();
        exchanges = context.exchanges();
        estimator = context.estimator();
        orderings = new Orderings(context);
        moves = new MoveRowsOnce(pipeline, context);
    }

    /** Fills the graph, and returns what became of each operator. */
    List<Listed> run() {
        for (Pipeline.Step step : neededSteps()) {
            Rows rows = place(step.name(), step.body());
            graph.enter(step.name());
            boolean isSorted = step.role() == Pipeline.Role.OUTPUT && Claims.isSortedTable(step.name());
            if (isSorted) {
                rows = new ClaimRanges(context).of(rows, step.body().columns());
            }
            steps.put(step.name(), new SelfJoins(pipeline, context).prepare(step, rows));
            moves.move(step, rows).ifPresent(inRanges -> moved.put(step.name(), inRanges));
            List<Column> columns = step.body().columns();
            switch (step.role()) {
                case OUTPUT ->
                    graph.sink(isSorted ? rows : forWriting(step, rows), columns, new Stage.Sink.Write(step.name()));
                case CHECK -> graph.sink(rows, columns, new Stage.Sink.Discard());
                case VIEW -> {}
            }
        }
        return List.copyOf(operators);
    }

    private Rows forWriting(Pipeline.Step output, Rows rows) {
        List<Column> keys = StagePlan.Table.of(output).partitionColumns();
        return keys.isEmpty() ? exchanges.forWriting(rows) : new PartitionRanges(context).of(rows, keys);
    }

    private List<Pipeline.Step> neededSteps() {
        Set<String> read = new HashSet<>();
        List<Pipeline.Step> needed = new ArrayList<>();
        for (Pipeline.Step step : pipeline.steps().reversed()) {
            if (step.role() != Pipeline.Role.VIEW || read.contains(step.name())) {
                needed.add(step);
                step.body().operators().forEach(operator -> {
                    if (operator instanceof Rel.Read reading) {
                        read.add(reading.step());
                    }
                });
            }
        }
        return needed.reversed();
    }

    private Rows place(String outerStep, Rel operator) {
        String step = names.of(operator, outerStep);
        if (operator instanceof Rel.Numbering numbering) {
            windowUnder(numbering).ifPresent(numberedWindows::add);
        }
        if (operator instanceof Rel.Filter filter) {
            TopRanks.of(filter).ifPresent(top -> topRanks.put(top.window(), top));
        }
        List<Rows> inputs = Lists.map(operator.inputs(), input -> place(step, input));
        graph.enter(step);
        graph.measure(operator);
        Placed placed = placeOver(operator, inputs);
        graph.noteResult(operator, placed.rows());
        boolean choice = Operands.makesChoice(operator);
        if (choice) {
            graph.agree("choose", placed.rows(), true);
            placed = new Placed(
                    exchanges.forward(placed.rows()), "a choice: stored and agreed before anything reads it");
        }
        if (choice || !(operator instanceof Rel.Project || operator instanceof Rel.Read)) {
            operators.add(new Listed(step, operator, placed));
        }
        return placed.rows();
    }

    private Placed placeOver(Rel operator, List<Rows> inputs) {
        return switch (operator) {
            case Rel.Scan scan -> Placed.inPlace(withAColumn(scan(scan)));
            case Rel.Values _ -> Placed.inPlace(withAColumn(Rows.of(graph.add(operator, estimator.rows(operator)))));
            case Rel.Read read -> Placed.inPlace(read(read));
            case Rel.Filter filter -> inPlace(filter, branches.narrow(inputs.getFirst(), filter.predicate()));
            case Rel.Project _ -> inPlace(operator, inputs.getFirst());
            case Rel.Unnest unnest -> unnest(unnest, inputs.getFirst());
            case Rel.Union union -> Placed.inPlace(moves.follow(union, union(union, inputs)));
            case Rel.Join join -> new Joins(context).place(join, inputs.get(0), inputs.get(1));
            case Rel.Aggregate aggregate -> aggregate(aggregate, inputs.getFirst());
            case Rel.Dedup dedup -> orderings.dedup(dedup, inputs.getFirst());
            case Rel.Window window -> window(window, inputs.getFirst());
            case Rel.Limit limit -> orderings.limit(limit, inputs.getFirst());
            case Rel.Numbering numbering -> numbering(numbering, inputs.getFirst());
            case Rel.Lookup lookup -> new ClaimRanges(context).lookup(lookup, inputs.getFirst());
            case Rel.Opaque opaque -> opaque(opaque, inputs);
            case Rel.SieveBits bits -> sieveBits(bits, inputs.getFirst());
            case Rel.Sieve sieve -> sieve(sieve, inputs.get(0), inputs.get(1));
            case Rel.Receive _, Rel.AssignRange _, Rel.Sample _ ->
                throw new IllegalArgumentException(operator.getClass().getSimpleName() + " belongs only in stages");
        };
    }

    private Placed window(Rel.Window window, Rows input) {
        TopRanks top = topRanks.get(window);
        Rows sent = top == null ? input : orderings.firstRanks(top, input);
        Placed placed = orderings.window(window, sent, numberedWindows.contains(window));
        return sent.equals(input) ? placed : placed.preceded("in part where the rows are");
    }

    private Placed inPlace(Rel operator, Rows input) {
        return Placed.inPlace(graph.map(input, estimator.rows(operator), rows -> operator.mapInputs(_ -> rows)));
    }

    /** The rows are spread before their lists are made, which can be as large as the result. */
    private Placed unnest(Rel.Unnest unnest, Rows input) {
        double work = estimator.rows(unnest);
        if (input.parts().size() == 1
                && unnest.input() instanceof Rel.Project
                && input.only().isRowByRow()) {
            Rows before = new Rows(input.only().inputs());
            Rows spread = exchanges.spreadFor(before, work);
            if (!spread.equals(before)) {
                return inPlace(unnest, graph.repeat(List.of(input.only()), spread, 1));
            }
        }
        return inPlace(unnest, exchanges.spreadFor(input, work));
    }

    private Rows read(Rel.Read read) {
        Rows rows = project(Objects.requireNonNull(steps.get(read.step()), read.step()), read.assignments());
        MoveRowsOnce.Moved inRanges = moved.get(read.step());
        return inRanges != null
                        && moves.serves(inRanges, read)
                        && !context.grouping().isUsefulLater(rows, read)
                ? project(inRanges.rows(), read.assignments())
                : rows;
    }

    private Rows withAColumn(Rows rows) {
        return rows.columns().isEmpty() ? project(rows, List.of()) : rows;
    }

    private Rows project(Rows input, List<Assignment> assignments) {
        List<Assignment> some =
                assignments.isEmpty() ? List.of(new Assignment(standIn(), Expr.Literal.TRUE)) : assignments;
        return graph.map(input, rows -> new Rel.Project(rows, some));
    }

    /** Projections and edges need a column, even for rows that are only counted. */
    private Column standIn() {
        return graph.column("present", Type.BOOLEAN);
    }

    private Rows scan(Rel.Scan scan) {
        Source source = pipeline.sources().get(scan.source());
        SplitBundler bundler = new SplitBundler(source, Costs.scanSeconds(source, scan.columns()));
        double rows = estimator.rows(scan);
        int tasks = context.sizing().scanTasks(rows * bundler.shareRead(), bundler.seconds());
        boolean isRegrouped = new StoredShare(source).isMostlyRegrouped();
        Node node = graph.scan(
                scan,
                SplitBundler.scattered(
                        bundler.bundle(isRegrouped ? context.sizing().fewerScanTasks(tasks) : tasks)),
                rows);
        if (isRegrouped) {
            exchanges.noteRegrouped(node);
        }
        return Rows.of(node);
    }

    /** Branches that lie on the same tasks are united there. So are those in single tasks, if one task can take all. */
    private Rows union(Rel.Union union, List<Rows> inputs) {
        if (inputs.isEmpty()) {
            return Rows.of(graph.add(new Rel.Values(union.columns(), List.of()), 1));
        }
        List<Column> united = union.columns().isEmpty() ? List.of(standIn()) : union.columns();
        List<Node> parts = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            List<Column> columns = union.branches().get(i).columns();
            parts.addAll(
                    project(inputs.get(i), Lists.map(columns, Assignment::keep)).parts());
        }
        Rows singles = new Rows(Lists.filter(parts, part -> part.tasks() == 1));
        boolean singlesFit = !singles.parts().isEmpty() && exchanges.partitions(singles) == 1;
        List<List<Node>> together = Lists.grouped(
                parts,
                part -> singlesFit && part.tasks() == 1 ? -1 : part.layout().origin());
        return new Rows(Lists.map(together, group -> {
            Node first = group.getFirst();
            Rel part = group.size() == 1
                    ? Build.rename(first.handle(), first.columns(), united)
                    : new Rel.Union(Lists.map(group, Node::handle), united);
            return graph.add(part, new Rows(group).count());
        }));
    }

    private Placed aggregate(Rel.Aggregate aggregate, Rows input) {
        Placed placed = new Aggregates(context).place(aggregate, input);
        if (OperatorClass.of(aggregate) == OperatorClass.AGREED) {
            graph.agree("total", placed.rows(), false);
        }
        return placed;
    }

    private Placed numbering(Rel.Numbering numbering, Rows input) {
        Placed placed = inPlace(numbering, input);
        if (windowUnder(numbering).isEmpty()) {
            graph.agree("number", placed.rows(), false);
        }
        return placed;
    }

    /** A numbering and the window that gives its ordinals are one agreement. */
    private static Optional<Rel> windowUnder(Rel.Numbering numbering) {
        Rel below = numbering.input();
        while (below instanceof Rel.Project || below instanceof Rel.Numbering) {
            below = below.inputs().getFirst();
        }
        return below instanceof Rel.Window ? Optional.of(below) : Optional.empty();
    }

    private Placed opaque(Rel.Opaque opaque, List<Rows> inputs) {
        List<Rel> tables = IntStream.range(0, inputs.size())
                .<Rel>mapToObj(i -> Rel.Project.keep(
                        exchanges.gather(inputs.get(i)).handle(),
                        opaque.tables().get(i).columns()))
                .toList();
        Rel whole = new Rel.Opaque(
                opaque.sql(), opaque.names(), tables, opaque.columns(), opaque.makesChoice(), opaque.reason());
        return new Placed(Rows.of(graph.add(whole, estimator.rows(opaque))), "on one worker: " + opaque.reason());
    }

    /** The summaries are broadcast as they are, so there must be tasks enough to send them. */
    private Placed sieveBits(Rel.SieveBits bits, Rows input) {
        Rows all = graph.map(
                input,
                estimator.rows(bits.shape().tested(bits.input(), bits.keys())),
                rows -> Rel.Project.keep(bits.shape().tested(rows, bits.keys()), Lists.distinct(bits.keys())));
        double combined = Context.rowsAfterCombining(all, estimator.distinct(bits.input(), bits.keys()));
        // Few keys would also fill few partitions.
        Rows keys = context.allows(Rule.COMBINE_EARLY) && combined * 10 <= all.count()
                ? graph.map(all, combined, rows -> new Rel.Aggregate(rows, rows.columns(), List.of()))
                : all;
        double bytes = estimator.bytes(bits);
        int partitions = exchanges.bestSenders(
                bytes,
                exchanges.partitions(keys),
                keys.count(),
                context.options().cluster().slots());
        Rows hashed = keys.tasks() == 1 && partitions == 1 ? keys : exchanges.hash(keys, bits.keys(), partitions);
        graph.setWidth(bits.bits(), bytes / partitions);
        return Placed.after(
                keys, hashed, graph.map(hashed, partitions, rows -> bits.mapInputs(_ -> rows)), "its input is small");
    }

    private Placed sieve(Rel.Sieve sieve, Rows input, Rows bits) {
        boolean isListed = sieve.shape().listsKeys();
        if (!isListed) {
            graph.setWidth(bits.columns().getFirst(), estimator.bytes(sieve.bits()) / bits.count());
        }
        Rel all = (isListed ? exchanges.broadcast(bits, input.tasks()) : exchanges.broadcastAsIs(bits)).handle();
        return new Placed(
                graph.map(input, estimator.rows(sieve), rows -> new Rel.Sieve(rows, sieve.keys(), all, sieve.shape())),
                (isListed ? "the keys are" : "the summary of the keys is") + " sent to every worker");
    }
}
