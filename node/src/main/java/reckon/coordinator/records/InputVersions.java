package reckon.coordinator.records;

import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.input.Parallel;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.ledger.Run;
import reckon.net.Release;
import reckon.plan.ExpectedFile;
import reckon.plan.ReckonException;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.TaskReport;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.night.RunAccount;
import reckon.warehouse.Records;
import reckon.warehouse.TrialOutput;

/** Keeps in the warehouse what each run read, and compares files with it. Its methods block. */
public record InputVersions(Records records, InputFiles input) {
    /** Before the commit, so that no committed run lacks its records. Returns the night with their names. */
    public @Nullable Night keep(ActiveRun active, List<TaskReport> reports, EarlyRecords ahead) {
        Night night = active.run().profile().night();
        if (night == null) {
            return null;
        }
        List<Source> sources = active.plan().stages().sources();
        boolean hasInput = !InputRecord.filesOf(sources).isEmpty();
        List<Scanned> scans = scansOf(reports);
        if (active.run().state().isCommitted()) {
            if (hasInput) {
                requireAsCommitted(active.run(), night, sources, InputRecord.of(input.root(), sources, scans));
            }
            return night;
        }
        Optional<byte[]> read = Optional.empty();
        if (hasInput) {
            read = Optional.of(ahead.recordOf(active.run().id(), scans).orElseGet(() -> recordOf(active, scans)));
            new Delivery(input, active.plan().request().expect()).requireFinished(sources);
        }
        Supplier<byte[]> encoded =
                () -> accountOf(active.run(), active.plan(), reports).encode();
        if (active.run().isTrial()) {
            TrialOutput trial = TrialOutput.of(active.warehouse(), active.run().id());
            trial.keep(TrialOutput.ACCOUNT, encoded.get());
            read.ifPresent(bytes -> trial.keep(TrialOutput.INPUT, bytes));
            return night;
        }
        Future<String> account = Parallel.start("account", () -> add("account", encoded.get()));
        return night.withRecords(read.map(bytes -> add("input", bytes)).orElse(""), Parallel.await(account));
    }

    private String add(String kind, byte[] bytes) {
        String name = kind + "-" + DigestUtils.sha256Hex(bytes) + ".bin";
        records.add(name, bytes);
        return name;
    }

    public static RunAccount accountOf(Run run, AdmittedPlan plan, List<TaskReport> reports) {
        PipelineRequest request = plan.request();

        return new RunAccount(
                Release.VERSION,
                Objects.requireNonNullElse(run.terms().submitter(), Caller.CLUSTER.name()),
                request.file(),
                request.sql(),
                request.variables(),
                request.overrides(),
                plan.rowsOfTables(reports),
                plan.runsRead(),
                plan.formulas());
    }

    /** A run that is made again keeps its record. If that was lost with its files, they must be as they were pinned. */
    private void requireAsCommitted(Run run, Night night, List<Source> sources, InputRecord read) {
        boolean lost = !night.input().isEmpty() && !records.exists(night.input());
        InputRecord all = lost ? read : storedRecordOf(run).map(read::and).orElse(read);
        input.mixedIn(all, InputRecord.pinnedFiles(sources))
                .or(() -> lost ? input.notAsPinned(sources) : Optional.empty())
                .ifPresent(path -> {
                    throw new ReckonException(
                            ReckonException.Kind.DATA,
                            path + " has changed since the commit"
                                    + (lost
                                            ? ", or was copied without its time, and the warehouse has lost the record that could tell"
                                            : ""));
                });
        if (lost) {
            records.add(night.input(), read.encode());
        }
    }

    public static List<Scanned> scansOf(List<TaskReport> reports) {
        return reports.stream()
                .flatMap(report -> report.scans().stream())
                .filter(scan -> !scan.isSample())
                .toList();
    }

    /** Fails if the run has mixed versions of a file, which can take a second reading of it to tell. */
    public byte[] recordOf(ActiveRun active, List<Scanned> scans) {
        return recordOf(
                        input,
                        active.plan().stages().sources(),
                        active.plan().request().expect(),
                        scans)
                .encode();
    }

    /** The same, for these sources and this list. */
    public static InputRecord recordOf(
            InputFiles input, List<Source> sources, List<ExpectedFile> list, List<Scanned> scans) {
        InputRecord record = InputRecord.of(input.root(), sources, scans);
        input.mixedIn(record, InputRecord.pinnedFiles(sources)).ifPresent(path -> {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    input.machines().isEmpty()
                            ? path
                                    + " has changed since the run began, and the run has read parts of more than one version."
                                    + " Repeat the command to read it as it is now."
                            : "The copies of " + path + " differ, and the run has read parts of more than one."
                                    + " Remove the wrong one, or copy the file again.");
        });
        new Delivery(input, list).requireReadAsListed(sources, record);
        return input.completed(record, sources, scans);
    }

    /**
     * A file whose content is not what a committed run read.
     *
     * @param pinned the files as they are now, with that run's paths and sizes
     */
    public Optional<String> changedSince(Run run, SortedMap<String, PinnedFile> pinned) {
        return storedRecordOf(run).flatMap(record -> input.changedSince(record, pinned));
    }

    /** The same, or else a file that cannot be compared in full. */
    public Optional<InputFiles.Difference> differenceFrom(Run run, SortedMap<String, PinnedFile> pinned) {
        return storedRecordOf(run).flatMap(record -> input.differenceFrom(record, pinned));
    }

    private Optional<InputRecord> storedRecordOf(Run run) {
        return storedRecordOf(records, run);
    }

    public static Optional<InputRecord> storedRecordOf(Records records, Run run) {
        Night night = run.profile().night();
        if (night == null || night.input().isEmpty()) {
            return Optional.empty();
        }
        byte[] bytes = records.parse(night.input(), InputStream::readAllBytes)
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.DATA,
                        "The input cannot be compared with that of run '%s': the warehouse has lost %s/%s. Restore that file."
                                .formatted(run.key(), Records.FOLDER, night.input())));
        return Optional.of(InputRecord.decode(bytes));
    }
}
