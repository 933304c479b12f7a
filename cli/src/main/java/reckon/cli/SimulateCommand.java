package reckon.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.planning.Planning;
import reckon.local.Layout;
import reckon.plan.ReckonException;
import reckon.planner.PlanOptions;
import reckon.protocol.Topology;
import reckon.simulator.ClusterModel;
import reckon.simulator.Forecast;
import reckon.simulator.Overheads;

@Command(
        name = "simulate",
        description =
                "Asks whether a pipeline would meet a deadline on a cluster of some size and failure rate. It plans from the real input and runs the real scheduler on a virtual clock, so every figure is simulated.",
        sortOptions = false)
final class SimulateCommand implements Callable<Integer> {
    @Mixin
    PlanningOptions planning;

    @Mixin
    SizeOptions size;

    @Option(names = "--workers-per-machine", paramLabel = "N", description = "Workers that fail together. Default: 1.")
    int workersPerMachine = 1;

    @Option(names = "--cores-per-machine", paramLabel = "N", description = "Default: one for each slot.")
    @Nullable
    Integer coresPerMachine;

    @Option(
            names = "--store-cores",
            paramLabel = "N",
            description =
                    "The cores of the machines that serve the warehouse. Default: a quarter of the workers' cores, and at least 4.")
    @Nullable
    Integer storeCores;

    @Option(
            names = "--ideal",
            description =
                    "Equal machines, and no cost for messages, admission or the warehouse. Without it they cost what was measured on small cloud machines.")
    boolean ideal;

    @Option(names = "--deadline", paramLabel = "T", description = "The time that a night may take, such as 90s or 15m.")
    @Nullable
    String deadline;

    @Option(
            names = "--task-factor",
            paramLabel = "F",
            description =
                    "Tasks take F times the planner's estimate. Choose it so that a night that you have measured comes out right. Default: 1.")
    double taskFactor = 1;

    @Option(
            names = "--variation",
            paramLabel = "SHARE",
            description = "The spread of task times around their mean. Default: ${DEFAULT-VALUE}.")
    double variation = 0.25;

    @Option(
            names = "--slow-machines",
            paramLabel = "SHARE",
            description = "The machines that are five times slower. Default: ${DEFAULT-VALUE}.")
    double slowShare = 0.01;

    @Option(names = "--nights", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nights = 20;

    @Option(names = "--seed", paramLabel = "N", description = "The same seed replays the same nights. Default: 1.")
    long seed = 1;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        Layout.Size workers = size.orElse(Layout.Size.forThisMachine());
        if (workersPerMachine < 1 || workers.workers() % workersPerMachine != 0 || nights < 1) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "--workers must be a multiple of --workers-per-machine, and --nights at least 1");
        }
        if (!(taskFactor >= 0.01 && taskFactor <= 100)) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--task-factor must be from 0.01 to 100");
        }
        int cores = Objects.requireNonNullElse(coresPerMachine, workersPerMachine * workers.slots());
        PlanOptions.Cluster cluster = SizeOptions.asPlanned(workers, workersPerMachine, cores);
        int store = Objects.requireNonNullElse(storeCores, Math.max(4, cores * cluster.machines() / 4));
        if (cores < 1 || store < 1) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "--cores-per-machine and --store-cores must be at least 1");
        }
        ClusterModel model = ClusterModel.of(cluster.machines(), workersPerMachine, workers.slots())
                .withProcessors(cores, ideal ? Overheads.NONE : Overheads.measured(store))
                .withTopology(Topology.configured())
                .withTasks(taskFactor, variation, slowShare);
        Forecast forecast = planning.here(cluster, bound -> forecast(bound, model));
        printer.print(forecast, forecast::text);
        return Main.DONE;
    }

    private Forecast forecast(Planning bound, ClusterModel model) {
        ZonedDateTime now = ZonedDateTime.now(ZoneId.systemDefault());
        double seconds = deadline == null
                ? Double.POSITIVE_INFINITY
                : Duration.between(now.toInstant(), Deadline.parse(deadline, now))
                                .toMillis()
                        / 1000.0;
        return Forecast.of(
                bound.plan().plan(),
                new Forecast.Question(
                        model, bound.options().conditions().failureRate().value(), seconds, nights, seed));
    }
}
