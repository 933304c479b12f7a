package reckon.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.ledger.Command;
import reckon.ledger.Item;
import reckon.ledger.LedgerView;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.Stage;
import reckon.plan.TaskReport.OutputFile;

/** The warehouse, which checks whatever is published against the promises. */
final class Promises {
    private final Simulation simulation;
    private final Map<String, String> publishedRuns = new HashMap<>();
    private final Map<String, List<Item>> agreedAtCommit = new HashMap<>();
    private final Set<OutputFile> stored = new HashSet<>();
    private long lastNumber;

    Promises(Simulation simulation) {
        this.simulation = simulation;
    }

    void stored(List<OutputFile> files) {
        stored.addAll(files);
    }

    void beforeApply(Command command, LedgerView ledger) {
        if (ledger.series().getOrDefault(TaskModel.SERIES, 0L) > lastNumber) {
            throw new BrokenPromise("The series shows numbers of a run that is not visible");
        }
        if (command instanceof Command.Publish publish) {
            ledger.execution(publish.runId())
                    .ifPresent(execution -> agreedAtCommit.put(
                            publish.runId(), new ArrayList<>(execution.agreed().values())));
        }
    }

    /** The ledger did not refuse a deposed leader's step. That is right only where it had been done already. */
    void checkLateStep(Command command) {
        if (!(command instanceof Command.Publish publish && publishedRuns.containsKey(publish.runId()))) {
            throw new BrokenPromise("The ledger took a step from a deposed leader: " + command);
        }
    }

    /** Returns whether it became visible just now. */
    boolean publish(Publication publication) {
        Receipt receipt = publication.receipt();
        if (publishedRuns.containsKey(receipt.runId())) {
            return false;
        }
        if (publishedRuns.containsValue(receipt.key())) {
            throw new BrokenPromise("Key " + receipt.key() + " was published twice");
        }
        publishedRuns.put(receipt.runId(), receipt.key());
        if (!stored.containsAll(publication.files())) {
            throw new BrokenPromise("A published file was never stored");
        }
        Submission submission = simulation.submissionOf(receipt.runId());
        checkOutput(submission.tasks, publication.files(), agreedAtCommit.getOrDefault(receipt.runId(), List.of()));
        if (submission.drawsNumbers) {
            checkNumbers(publication);
        }
        simulation.published(submission);
        return true;
    }

    void checkNumbers(Publication publication) {
        Receipt.Numbers numbers = publication.receipt().drawn().get(TaskModel.SERIES);
        if (numbers == null
                || numbers.first() != lastNumber + 1
                || publication.files().stream().anyMatch(file -> file.bytes() != lastNumber)) {
            throw new BrokenPromise("The numbers " + numbers + " do not continue from " + lastNumber);
        }
        lastNumber = numbers.last();
    }

    /** @param files one for each task, with its attempt as the location and its value as the rows */
    static void checkOutput(TaskModel tasks, List<OutputFile> files, List<Item> agreed) {
        List<Stage> stages = tasks.plan.stages();
        if (files.size() != stages.stream().mapToInt(Stage::tasks).sum()) {
            throw new BrokenPromise("Not every task has exactly one published file");
        }
        long[][] attempts = new long[stages.size()][];
        long[][] values = new long[stages.size()][];
        Iterator<OutputFile> next = files.iterator();
        for (Stage stage : stages) {
            attempts[stage.id()] = new long[stage.tasks()];
            values[stage.id()] = new long[stage.tasks()];
            for (int task = 0; task < stage.tasks(); task++) {
                OutputFile file = next.next();
                attempts[stage.id()][task] = Long.parseLong(file.location());
                values[stage.id()][task] = file.rows();
            }
        }
        if (!Arrays.deepEquals(values, tasks.reference(attempts))) {
            throw new BrokenPromise("The published output differs from the reference");
        }
        checkAgreement(tasks, attempts, agreed);
    }

    private static void checkAgreement(TaskModel tasks, long[][] attempts, List<Item> agreed) {
        if (agreed.size()
                != tasks.plan.rounds().stream()
                        .mapToInt(round -> round.items().size())
                        .sum()) {
            throw new BrokenPromise("A run was published before all of its items were agreed");
        }
        for (int stage = 0; stage < attempts.length; stage++) {
            ByteBuffer choice = ByteBuffer.allocate(Long.BYTES * attempts[stage].length);
            choice.asLongBuffer().put(attempts[stage]);
            if (tasks.isChoice(stage)
                    && agreed.stream().noneMatch(item -> Arrays.equals(item.choice(), choice.array()))) {
                throw new BrokenPromise("The published choice of stage " + stage + " is not the agreed one");
            }
        }
    }
}
