package reckon.simulator;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import reckon.simulator.FullClose.Shape;

/**
 * What checkpoints cost and gain a {@link FullClose}: {@code KeptCloses on|off SEEDS FATE...}. A fate is a {@link WorstNights.Kind}, or
 * a stage and the share of its tasks after which all workers are lost, as in {@code charges:0.5}.
 */
final class KeptCloses {
    private static final long RANGE_BYTES = 4 << 20;

    /** The store took the lines at 2.8 GB/s, and gave 5.2. */
    private static final double WRITE_OVER_READ = 1.86;

    /** The copying, the checksums and the tunnel. */
    private static final double UPLOAD_SECONDS_A_BYTE = 10e-9;

    private static final double DOWNLOAD_SECONDS_A_BYTE = 7e-9;
    private static final double UPLOAD_BYTES_A_SECOND = 50e6;
    private static final double ADMISSION_SECONDS = 7.6;
    private static final double START_SECONDS = 5;

    private KeptCloses() {}

    public static void main(String[] arguments) {
        boolean keeps = arguments[0].equals("on");
        for (String fate : List.of(arguments).subList(2, arguments.length)) {
            List<FullClose> nights = LongStream.rangeClosed(1, Long.parseLong(arguments[1]))
                    .parallel()
                    .mapToObj(seed -> night(keeps, seed, fate))
                    .toList();
            System.out.printf(
                    "%s %-12s %.1f s (slowest %.1f), %.0f task seconds, %.0f redone, %.1f GB stored, %.0f tasks restored%n",
                    arguments[0],
                    fate,
                    mean(nights, close -> close.night.seconds()) + ADMISSION_SECONDS,
                    nights.stream()
                                    .mapToDouble(close -> close.night.seconds())
                                    .max()
                                    .orElseThrow()
                            + ADMISSION_SECONDS,
                    mean(nights, close -> close.night.figures().taskSeconds()),
                    mean(nights, close -> close.night.figures().redoneSeconds()),
                    mean(nights, close -> close.night.simulation.shelf.storedBytes / 1e9),
                    mean(nights, close -> close.night.simulation.shelf.restoredTasks));
        }
    }

    private static double mean(List<FullClose> nights, ToDoubleFunction<FullClose> figure) {
        return nights.stream().mapToDouble(figure).average().orElseThrow();
    }

    private static FullClose night(boolean keeps, long seed, String fate) {
        String[] words = fate.split(":", -1);
        FullClose close =
                WorstNights.Kind.valueOf(words.length == 1 ? fate : "CALM").night(Shape.REGROUPED, seed);
        Scenario night = close.night;
        if (words.length > 1) {
            int stage = FullClose.STAGES.indexOf(words[0]);
            int tasks = (int) (Double.parseDouble(words[1])
                    * night.plan.stages().get(stage).tasks());
            night.whenFinished(stage, tasks, (_, _) -> replaceAll(night));
        }
        night.simulation.storesWork = keeps;
        chargeForWrites(night.simulation);
        night.run();
        return close;
    }

    /** The new machines are as uneven as the old. */
    private static void replaceAll(Scenario night) {
        for (Machine old : night.share(1)) {
            old.destroy();
            night.at(START_SECONDS, _ -> {
                night.simulation.addMachine();
                Machine heir = night.simulation.machines.getLast();
                heir.processor.scaleSpeed(old.in.bytesPerSecond / 390e6, night.simulation.events.micros());
                heir.in.bytesPerSecond = old.in.bytesPerSecond;
                heir.out.bytesPerSecond = old.out.bytesPerSecond;
                heir.disk.bytesPerSecond = old.disk.bytesPerSecond;
            });
        }
    }

    /** More than {@link FullClose} does, so that the cost is rather too high. */
    private static void chargeForWrites(Simulation simulation) {
        simulation.shelf.up = (worker, bytes, then) -> carry(simulation, worker, bytes, true, then);
        simulation.shelf.down = (worker, bytes, then) -> carry(simulation, worker, bytes, false, then);
        var lines = simulation.upload;
        simulation.upload = (worker, job) -> {
            long now = simulation.events.micros();
            double store = (simulation.bucket.line.pass((long) (WRITE_OVER_READ * 11e9 / 384), now) - now) / 1e6;
            return new Upload(Math.max(0.3 + store, lines.apply(worker, job).seconds()), false);
        };
    }

    /** An upload has one connection, and a download several. */
    private static void carry(
            Simulation simulation, SimulatedWorker worker, long bytes, boolean isUpload, Runnable then) {
        if (bytes == 0) {
            then.run();
            return;
        }
        long range = Math.min(bytes, isUpload ? RANGE_BYTES : 3 * RANGE_BYTES);
        Machine machine = worker.machine;
        long now = simulation.events.micros();
        long through = LongStream.of(
                        now + Events.micros(isUpload ? range / UPLOAD_BYTES_A_SECOND : 0.06),
                        (isUpload ? machine.out : machine.in).pass(range, now),
                        simulation.bucket.line.pass((long) (range * (isUpload ? WRITE_OVER_READ : 1)), now),
                        machine.processor.handle(
                                range * (isUpload ? UPLOAD_SECONDS_A_BYTE : DOWNLOAD_SECONDS_A_BYTE), now))
                .max()
                .orElseThrow();
        worker.after((through - now) / 1e6, () -> carry(simulation, worker, bytes - range, isUpload, then));
    }
}
