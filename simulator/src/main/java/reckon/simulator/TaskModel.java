package reckon.simulator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import reckon.exchange.Job;
import reckon.exchange.Page;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.protocol.NamedStage;
import reckon.protocol.Result;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.Topology;
import reckon.simulator.SimulatedPage.Content;

/**
 * Stands in for the kernel. A task's value is a hash of every page that it read, in order, and for a choice also of its
 * attempt. Only within a fold does the order not matter. So one missing, repeated, misplaced or unagreed page anywhere changes a published value.
 */
final class TaskModel {
    static final String SERIES = "S";
    private static final int NUMBERS_A_TASK = 3;
    private static final int PAGE_BYTES = 1 << 20;
    /** An edge with fewer bytes than this for each block leaves some of its blocks empty. */
    private static final int LEAST_BLOCK_BYTES = 64;

    /** Of a task's time, what its folds can do before it begins if they take all of its input. */
    private static final double FOLDING_SHARE = 0.5;

    /**
     * What a task read.
     *
     * @param foldedBytes those that it found in folded states
     */
    record Input(long value, long foldedBytes, boolean isSound) {}

    final StagePlan plan;
    private final RunShape shape;
    private final boolean[] choices;
    final String series;
    private final boolean drawsNumbers;
    private boolean isBlind;

    TaskModel(StagePlan plan, boolean drawsNumbers, String series) {
        this.series = series;
        this.drawsNumbers = drawsNumbers;
        this.plan = plan;
        this.shape = RunShape.of("", 0, List.of(), plan, Topology.FLAT);
        this.choices = new boolean[plan.stages().size()];
        plan.stages().forEach(stage -> choices[stage.id()] = plan.makesChoice(stage.id()));
    }

    /** Plants a fault: the stage makes a choice that its plan does not declare. */
    void makeAttemptsDiffer(int stage) {
        choices[stage] = true;
    }

    /** The stages that may be stored, by the rules of the real names. */
    List<NamedStage> names(String runId, boolean afterChoices) {
        List<NamedStage> named = new ArrayList<>();
        Map<Integer, String> names = new HashMap<>();
        for (Stage stage : plan.stages()) {
            int id = stage.id();
            List<Integer> inputs = inputs(id).stream()
                    .sorted(Comparator.comparingInt(this::label))
                    .toList();
            List<Integer> outputs = shape.stages().get(id).outputs();
            boolean isChoice = plan.makesChoice(id);
            boolean numbers = drawsNumbers && id + 1 == plan.stages().size();
            if (numbers
                    || (isChoice && !afterChoices)
                    || !inputs.stream()
                            .allMatch(edge ->
                                    names.containsKey(shape.edges().get(edge).producer()))) {
                continue;
            }
            List<Source.PinnedFile> files = stage.source().isPresent()
                    ? plan.sources().get(stage.source().getAsInt()).files()
                    : List.of();
            String parts = List.of(
                            stage.name(),
                            stage.tasks(),
                            files,
                            files.stream().anyMatch(file -> !file.holders().isEmpty()) ? runId : "",
                            Lists.map(
                                    inputs,
                                    edge -> names.get(shape.edges().get(edge).producer()) + label(edge)),
                            Lists.map(
                                    folds(id),
                                    fold -> fold.stream()
                                            .map(this::label)
                                            .sorted()
                                            .toList()),
                            Lists.map(
                                    Lists.map(outputs, plan.edges()::get),
                                    edge -> List.of(edge.routing(), edge.partitions(), edge.bytes())))
                    .toString();
            String name = UUID.nameUUIDFromBytes(parts.getBytes(StandardCharsets.UTF_8))
                    .toString();
            names.put(id, name);
            if (!isChoice && !writes(id)) {
                named.add(
                        new NamedStage(id, name, inputs, outputs, stage.source().orElse(0)));
            }
        }
        return named;
    }

    /** Plants a fault: the digests of what tasks send do not tell one value from another. */
    void blindDigests() {
        isBlind = true;
    }

    boolean isChoice(int stage) {
        return choices[stage];
    }

    boolean writes(int stage) {
        return plan.stages().get(stage).steps().stream()
                .flatMap(step -> step.sinks().stream())
                .anyMatch(sink -> sink instanceof Stage.Sink.Write);
    }

    /** Plans do not estimate what is written, so a task that writes is taken to write its share of its largest input. */
    long writtenRows(int stage) {
        long rows = inputs(stage).stream()
                .mapToLong(edge -> plan.edges().get(edge).rows())
                .max()
                .orElse(0);
        return rows / plan.stages().get(stage).tasks();
    }

    List<Integer> inputs(int stage) {
        return shape.stages().get(stage).inputs();
    }

    /** The edges of each of the stage's folds. */
    List<List<Integer>> folds(int stage) {
        return shape.stages().get(stage).folds();
    }

    private List<Integer> inputsInOrder(int stage) {
        return inputs(stage).stream()
                .filter(edge -> folds(stage).stream().noneMatch(fold -> fold.contains(edge)))
                .sorted(Comparator.comparingInt(this::label))
                .toList();
    }

    /** The share of a task's time that goes into folding so many bytes. */
    double foldingShare(int stage, long bytes) {
        double allBytes = inputs(stage).stream()
                .map(plan.edges()::get)
                .mapToDouble(edge -> (double) edge.bytes() / edge.partitions())
                .sum();
        return FOLDING_SHARE * Math.min(1, bytes / Math.max(1, allBytes));
    }

    /** Reads what the job's states lack. Like the kernel, it does not touch the pages that they have. */
    Input input(Job job, Map<Integer, SimulatedFolds.State> states) {
        long value = start(job.stage(), job.task(), job.attempt());
        long foldedBytes = 0;
        List<Page> read = new ArrayList<>();
        for (int edge : inputsInOrder(job.stage())) {
            for (Page page : job.pages(edge)) {
                value = chain(value, ((SimulatedPage) page).content());
                read.add(page);
            }
        }
        for (int fold = 0; fold < folds(job.stage()).size(); fold++) {
            SimulatedFolds.State state = states.get(fold);
            long sum = state == null ? 0 : state.sum;
            foldedBytes += state == null ? 0 : state.bytes;
            for (int edge : folds(job.stage()).get(fold)) {
                for (Page page : state == null ? job.pages(edge) : job.unfolded(fold, edge)) {
                    sum += term(((SimulatedPage) page).content());
                    read.add(page);
                }
            }
            value = Result.term(fold, 31 * value + sum);
        }
        return new Input(value, foldedBytes, read.stream().allMatch(page -> ((SimulatedPage) page).read()));
    }

    /**
     * Adds a job's output.
     *
     * @param lastNumber where the series stood at admission; the last stage draws from it
     */
    TaskReport execute(Job job, Input input, List<FileRead> reads, long lastNumber, Function<Content, Page> store) {
        long value = input.value() + reads.stream().mapToLong(FileRead::crc).sum();
        List<TaskReport.Sent> sent = new ArrayList<>();
        for (int edge : shape.stages().get(job.stage()).outputs()) {
            EdgeShape edgeShape = shape.edges().get(edge);
            long rows = 0;
            long bytes = 0;
            for (int place = 0; place < edgeShape.blocksPerAttempt(); place++) {
                int partition = edgeShape.spread() == Spread.FORWARD ? job.task() : place;
                for (Content content : block(edge, job.task(), partition, value)) {
                    job.add(edge, partition, store.apply(content), 1);
                    rows++;
                    bytes += content.bytes();
                }
            }
            sent.add(new TaskReport.Sent(edge, rows, bytes, isBlind ? 0 : value));
        }
        var file = new TaskReport.OutputFile("t", Long.toString(job.attempt()), value, lastNumber);
        // Every scan task reads one row.
        long inputRows = plan.stages().get(job.stage()).splits().isEmpty() ? 0 : 1;
        List<Scanned> scans = reads.isEmpty()
                ? List.of()
                : List.of(new Scanned(plan.stages().get(job.stage()).source().orElseThrow(), reads));
        return new TaskReport(inputRows, sent, List.of(file), drawn(job), scans, 0);
    }

    private List<TaskReport.Drawn> drawn(Job job) {
        if (!drawsNumbers || job.stage() + 1 < plan.stages().size()) {
            return List.of();
        }
        long lowest = (long) NUMBERS_A_TASK * job.task() + 1;
        long digest = 0;
        for (long ordinal = lowest; ordinal < lowest + NUMBERS_A_TASK; ordinal++) {
            digest += TaskReport.Drawn.digestOf(ordinal);
        }
        return List.of(new TaskReport.Drawn(0, series, NUMBERS_A_TASK, lowest, lowest + NUMBERS_A_TASK - 1, digest));
    }

    /** The value of every task as one machine would compute it, given the attempts that made the choices. */
    long[][] reference(long[][] attempts) {
        long[][] values = new long[plan.stages().size()][];
        for (int stage = 0; stage < values.length; stage++) {
            values[stage] = new long[shape.stages().get(stage).tasks()];
            for (int task = 0; task < values[stage].length; task++) {
                long value = start(stage, task, attempts[stage][task]);
                for (int edge : inputsInOrder(stage)) {
                    for (Content page : pages(edge, task, values)) {
                        value = chain(value, page);
                    }
                }
                for (int fold = 0; fold < folds(stage).size(); fold++) {
                    long sum = 0;
                    for (int edge : folds(stage).get(fold)) {
                        sum += pages(edge, task, values).stream()
                                .mapToLong(TaskModel::term)
                                .sum();
                    }
                    value = Result.term(fold, 31 * value + sum);
                }
                values[stage][task] = value;
            }
        }
        return values;
    }

    private List<Content> pages(int edge, int task, long[][] values) {
        EdgeShape edgeShape = shape.edges().get(edge);
        long[] producers = values[edgeShape.producer()];
        boolean forward = edgeShape.spread() == Spread.FORWARD;
        List<Content> pages = new ArrayList<>();
        for (int producer = forward ? task : 0; producer < (forward ? task + 1 : producers.length); producer++) {
            pages.addAll(block(edge, producer, edgeShape.partitionOf(task), producers[producer]));
        }
        return pages;
    }

    /** Unlike its id, it is the same in a revised plan. */
    private int label(int edge) {
        int producer = shape.edges().get(edge).producer();
        return (int) Result.term(
                shape.stages().get(producer).outputs().indexOf(edge),
                plan.stages().get(producer).name().hashCode());
    }

    private long start(int stage, int task, long attempt) {
        return Result.term(plan.stages().get(stage).name().hashCode(), Result.term(task, choices[stage] ? attempt : 0));
    }

    /** A page's share of a fold's sum. */
    static long term(Content page) {
        return chain(0, page);
    }

    private static long chain(long value, Content page) {
        long place =
                Result.term(page.edge(), Result.term(page.producer(), Result.term(page.partition(), page.index())));
        return Result.term(page.bytes(), 31 * value + place + page.value());
    }

    private List<Content> block(int edge, int producer, int partition, long value) {
        EdgeShape edgeShape = shape.edges().get(edge);
        long blocks = (long) shape.stages().get(edgeShape.producer()).tasks() * edgeShape.blocksPerAttempt();
        long bytes = plan.edges().get(edge).bytes() / blocks;
        if (bytes < LEAST_BLOCK_BYTES) {
            boolean isEmpty = Math.floorMod(Result.term(producer, partition), LEAST_BLOCK_BYTES) > bytes;
            bytes = isEmpty ? 0 : LEAST_BLOCK_BYTES;
        }
        List<Content> pages = new ArrayList<>(1);
        for (long left = bytes; left > 0; left -= PAGE_BYTES) {
            pages.add(new Content(
                    label(edge), producer, partition, pages.size(), value, (int) Math.min(left, PAGE_BYTES)));
        }
        return pages;
    }
}
