package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import reckon.exchange.Job;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.protocol.Order;
import reckon.protocol.Report;

/** The input on one machine's disk. The checksum of a pinned file is 0, and any other changes the value of its task. */
record SimulatedCopies(StagePlan plan, Machine machine) {
    Report.InRun answer(Order.AboutCopies question) {
        return switch (question) {
            case Order.OfferCopies(String run) -> new Report.Copies(run, offers());
            case Order.Vouch(String run, int stage, int task) ->
                new Report.Vouched(run, stage, task, read(stage, task));
        };
    }

    private List<Report.Offer> offers() {
        List<Report.Offer> offers = new ArrayList<>();
        for (Stage stage : plan.stages()) {
            for (int task = 0; task < stage.splits().size(); task++) {
                List<PinnedFile> files = filesOf(stage, task);
                if (!files.isEmpty() && files.stream().map(PinnedFile::path).allMatch(machine.hasLateCopy)) {
                    offers.add(new Report.Offer(stage.id(), task, true));
                }
            }
        }
        return offers;
    }

    List<FileRead> read(int stage, int task) {
        return Lists.map(filesOf(plan.stages().get(stage), task), file -> {
            boolean differs = !file.holders().contains(machine.name) && machine.lateCopyDiffers.test(file.path());
            return new FileRead(file.path(), machine.name, new long[] {0, file.bytes()}, differs ? 1 : 0);
        });
    }

    /** Unlike a real worker, it takes an empty voucher, so that a leader which sent one would publish a wrong value. */
    boolean refuses(Job job) {
        return job.voucher().stream()
                .flatMap(List::stream)
                .anyMatch(vouched -> read(job.stage(), job.task()).stream()
                        .anyMatch(own -> own.path().equals(vouched.path()) && own.crc() != vouched.crc()));
    }

    private List<PinnedFile> filesOf(Stage stage, int task) {
        if (stage.splits().isEmpty()) {
            return List.of();
        }
        return stage.splits().get(task).stream()
                .map(split ->
                        plan.sources().get(stage.source().orElseThrow()).files().get(split.file()))
                .filter(file -> !file.holders().isEmpty())
                .toList();
    }
}
