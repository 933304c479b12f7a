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
import java.util.function.Predicate;
import reckon.commit.RecordedNumbers;
import reckon.ledger.Command;
import reckon.ledger.Item;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Stage;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Trials;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Logbook;

/** Checks each change of the ledger and of the warehouse against the promises. */
final class Promises {
    private final Simulation simulation;
    private final Map<String, String> publishedRuns = new HashMap<>();
    private final Map<List<OutputFile>, List<Item>> agreedAtCommit = new HashMap<>();
    private final Set<OutputFile> stored = new HashSet<>();
    private final Map<String, Set<List<OutputFile>>> confirmed = new HashMap<>();
    private final Set<String> committed = new HashSet<>();
    private final Set<String> entered = new HashSet<>();
    private final Set<String> failed = new HashSet<>();
    private Map<String, Long> recordedEnds = Map.of();
    private long lastWritersTerm;
    private final Map<String, Long> lastNumbers = new HashMap<>();
    private final Set<String> shownTrials = new HashSet<>();
    /** Each execution that a run has gone back to the queue for. */
    final Set<String> preemptions = new HashSet<>();

    Promises(Simulation simulation) {
        this.simulation = simulation;
    }

    void stored(List<OutputFile> files) {
        stored.addAll(files);
    }

    void beforeApply(Command command, LedgerView ledger) {
        if (command instanceof Command.Publish publish) {
            ledger.execution(publish.runId())
                    .filter(execution -> execution.number() == publish.execution())
                    .ifPresent(execution -> agreedAtCommit.put(
                            publish.files(), new ArrayList<>(execution.agreed().values())));
        }
    }

    void confirmed(String runId, List<OutputFile> files) {
        confirmed.computeIfAbsent(runId, _ -> new HashSet<>()).add(files);
    }

    void checkLedger(LedgerView ledger) {
        checkShown(ledger.series());
        for (Publication run : ledger.unpublished()) {
            String runId = run.receipt().runId();
            require(stored.containsAll(run.files()), "A committed file was never stored");
            require(
                    confirmed.getOrDefault(runId, Set.of()).contains(run.files()),
                    "A run was committed before its files were found");
            require(!Trials.isTrial(runId), "A trial was committed");
            committed.add(runId);
        }
        for (Run run : ledger.runs()) {
            if (run.state() == Run.State.FAILED) {
                failed.add(run.id());
            }
            checkTurn(run, ledger);
            boolean isVisible = publishedRuns.containsKey(run.id());
            require(
                    !(failed.contains(run.id()) && committed.contains(run.id())),
                    "A run both failed and was committed");
            require(!(run.state() == Run.State.VOID && isVisible), "A visible run is void");
            // A recovery calls a run published, and missing, if it has lost its files.
            require(
                    run.state() != Run.State.PUBLISHED || isVisible || !run.id().startsWith(ledger.ledgerId() + "-"),
                    "A run is called published, and is not visible");
        }
    }

    /** The ledger has lost its last entries. Nothing outside it may have rested on them. */
    void goBackTo(LedgerView ledger) {
        Predicate<String> isTakenBack = id -> id.startsWith(ledger.ledgerId() + "-")
                && ledger.runEver(id).map(run -> run.state().isUndecided()).orElse(true);
        require(entered.stream().noneMatch(isTakenBack), "The logbook has a commit that the ledger has lost");
        require(simulation.store.failures.stream().noneMatch(isTakenBack), "A failure that was recorded is lost");
        committed.removeIf(isTakenBack);
        failed.removeIf(isTakenBack);
    }

    private void checkShown(Map<String, Long> series) {
        series.forEach((name, end) -> {
            require(end <= lastNumbers.getOrDefault(name, 0L), "The series shows numbers of a run that is not visible");
            require(end <= recordedEnds.getOrDefault(name, 0L), "The series shows numbers that the logbook lacks");
        });
    }

    /** What a leader would tell its clients. */
    void checkRecorded(RecordedNumbers recorded) {
        checkShown(recorded.ends());
        require(entered.containsAll(recorded.entered()), "A leader counts on an entry that was not written");
    }

    void entered(Logbook.Entry entry, long term) {
        require(term >= lastWritersTerm, "A leader wrote behind the entry of its successor");
        lastWritersTerm = term;
        recordedEnds = entry.series();
        Receipt run = entry.run();
        if (run != null) {
            require(committed.contains(run.runId()), "The logbook has a run that was not committed");
            entered.add(run.runId());
        }
    }

    private static void require(boolean isKept, String breach) {
        if (!isKept) {
            throw new BrokenPromise(breach);
        }
    }

    /** The ledger did not refuse a deposed leader's step. That is right only where it had been done already. */
    void checkLateStep(Command command) {
        if (!(command instanceof Command.Publish publish && committed.contains(publish.runId()))) {
            throw new BrokenPromise("The ledger took a step from a deposed leader: " + command);
        }
    }

    /** It becomes visible now. */
    void publish(Publication publication) {
        Receipt receipt = publication.receipt();
        if (publishedRuns.containsValue(receipt.key())) {
            throw new BrokenPromise("Key " + receipt.key() + " was published twice");
        }
        publishedRuns.put(receipt.runId(), receipt.key());
        require(entered.contains(receipt.runId()), "A run became visible before its entry");
        Submission submission = simulation.submissionOf(receipt.runId());
        checkOutput(
                submission.lastTasksOf(receipt.runId()),
                publication.files(),
                agreedAtCommit.getOrDefault(publication.files(), List.of()));
        if (submission.drawsNumbers) {
            checkNumbers(publication);
        }
        simulation.published(submission);
    }

    void checkNumbers(Publication publication) {
        String series = simulation.submissionOf(publication.receipt().runId()).tasks.series;
        long lastNumber = lastNumbers.getOrDefault(series, 0L);
        Receipt.Numbers numbers = publication.receipt().drawn().get(series);
        if (numbers == null
                || numbers.first() != lastNumber + 1
                || publication.files().stream().anyMatch(file -> file.bytes() != lastNumber)) {
            throw new BrokenPromise("The numbers " + numbers + " do not continue from " + lastNumber);
        }
        lastNumbers.put(series, numbers.last());
    }

    void showTrial(String runId, List<OutputFile> files) {
        Submission trial = simulation.submissionOf(runId);
        require(trial.terms.isTrial(), "A real run was shown as a trial");
        require(files.stream().allMatch(file -> file.bytes() == 0), "A trial's series did not count from 0");
        checkValues(trial.lastTasksOf(runId), files);
        shownTrials.add(runId);
    }

    private void checkTurn(Run run, LedgerView ledger) {
        if (run.state() == Run.State.TRIED) {
            require(shownTrials.contains(run.id()), "A trial is called tried, and has no output");
            Submission trial = simulation.submissionOf(run.id());
            if (!trial.isPublished()) {
                simulation.published(trial);
            }
        } else if (run.state() == Run.State.QUEUED) {
            require(!run.isTrial(), "A trial waits for a turn");
            int execution = ledger.execution(run.id()).orElseThrow().number();
            if (execution > 0) {
                preemptions.add(run.id() + "." + execution);
            }
        }
    }

    /** @param files one for each task, with its attempt as the location and its value as the rows */
    static void checkOutput(TaskModel tasks, List<OutputFile> files, List<Item> agreed) {
        checkAgreement(tasks, checkValues(tasks, files), agreed);
    }

    /** Returns the attempts, by stage and task. */
    private static long[][] checkValues(TaskModel tasks, List<OutputFile> files) {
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
        return attempts;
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
