package reckon.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import reckon.input.scan.Vouchers;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Work;
import reckon.task.Computed;

/** This machine's copies of a run's input, task by task. See {@link Vouchers}. The methods block. */
record OwnCopies(Work work, Vouchers vouchers) {
    Report.InRun answer(Order.AboutCopies question) {
        return switch (question) {
            case Order.OfferCopies(String run) -> new Report.Copies(run, offers());
            case Order.Vouch(String run, int stage, int task) ->
                new Report.Vouched(
                        run, stage, task, voucherFor(work.plan().stages().get(stage), task));
        };
    }

    private List<Report.Offer> offers() {
        Map<PinnedFile, Boolean> seen = new HashMap<>();
        Predicate<PinnedFile> isHere =
                file -> !file.holders().isEmpty() && seen.computeIfAbsent(file, vouchers::hasCopyOf);
        List<Report.Offer> offers = new ArrayList<>();
        for (Stage stage : work.plan().stages()) {
            for (int task = 0; task < stage.splits().size(); task++) {
                List<PinnedFile> files = Lists.map(
                        filesOf(stage, task), file -> sourceOf(stage).files().get(file));
                if (!files.isEmpty() && files.stream().allMatch(isHere)) {
                    boolean needsVoucher = files.stream().anyMatch(file -> Vouchers.isNeededFor(sourceOf(stage), file));
                    offers.add(new Report.Offer(stage.id(), task, needsVoucher));
                }
            }
        }
        return offers;
    }

    private List<FileRead> voucherFor(Stage stage, int task) {
        try {
            return vouchers.issue(sourceOf(stage), filesOf(stage, task));
        } catch (ReckonException theTaskWillTell) {
            return List.of();
        }
    }

    /** Runs a task on copies that were not pinned, if they have the voucher's bytes. */
    Computed run(int stageId, int task, List<FileRead> voucher, Function<Work, Computed> execution) {
        StagePlan plan = work.plan();
        Stage stage = plan.stages().get(stageId);
        Vouchers.Accepted accepted = vouchers.accept(sourceOf(stage), filesOf(stage, task), voucher);
        List<Source> sources = new ArrayList<>(plan.sources());
        sources.set(stage.source().orElseThrow(), accepted.source());
        Computed computed = execution.apply(new Work(
                new StagePlan(sources, plan.stages(), plan.edges(), plan.rounds(), plan.tables()), work.settings()));
        try {
            List<Scanned> scans = Lists.map(
                    computed.report().scans(),
                    scan -> new Scanned(scan.source(), Lists.map(scan.reads(), accepted::asPinned), scan.isSample()));
            return new Computed(computed.report().withScans(scans), computed.files());
        } catch (ReckonException e) {
            computed.close();
            throw e;
        }
    }

    private Source sourceOf(Stage stage) {
        return work.plan().sources().get(stage.source().orElseThrow());
    }

    private static List<Integer> filesOf(Stage stage, int task) {
        return stage.splits().get(task).stream().map(Split::file).distinct().toList();
    }
}
