package reckon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.project.GuestRoots;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

@Command(name = "cluster", description = "Starts and stops a cluster of processes on this machine.")
final class ClusterCommand {
    private static final String FOLDER = "The cluster's folder. Runs are published under D/warehouse.";

    private record Started(String dir, List<String> coordinators, int workers, String warehouse, String credentials) {}

    @Command(
            name = "start",
            description =
                    "Starts three coordinators and the workers, or those that are down, and returns when they are ready.")
    int start(
            @Option(names = "--dir", required = true, paramLabel = "D", description = FOLDER) Path folder,
            @Option(
                            names = "--warehouse",
                            paramLabel = "PLACE",
                            description = "Another folder, or an s3:// address, for a new cluster to publish under.")
                    @Nullable
                    String warehouse,
            @Option(names = "--zones", paramLabel = "N", description = "Deals the workers into so many zones in turn.")
                    @Nullable
                    Integer zones,
            @Option(
                            names = "--input-root",
                            paramLabel = "PATH",
                            description =
                                    "A folder or s3:// prefix that the tokens of analysts and submitters may read. Repeatable, and kept until it is given again.")
                    @Nullable
                    List<String> roots,
            @Mixin SizeOptions options,
            @Mixin Printer printer)
            throws IOException {
        if (zones != null && zones < 1) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--zones must be at least 1");
        }
        if (roots != null && roots.contains("")) {
            throw new ReckonException(ReckonException.Kind.USAGE, "an --input-root is empty");
        }
        Layout.Size asked = options.of(new LocalCluster(folder), zones != null);
        Layout.Size size =
                zones == null ? asked : new Layout.Size(asked.workers(), asked.slots(), asked.workerMemory(), zones);
        LocalCluster cluster = LocalCluster.start(
                folder, size, warehouse == null ? null : PipelineFile.absolute(warehouse), List.of());
        if (roots != null) {
            new GuestRoots(cluster.credentials()).share(Lists.map(roots, PipelineFile::absolute));
        }
        Started started = new Started(
                cluster.folder().toString(),
                cluster.layout().coordinators(),
                size.workers(),
                cluster.warehouse(),
                cluster.credentials().folder().toString());
        printer.print(
                started,
                () ->
                        "Ready: 3 coordinators, and %s with %s and %s each.%nWeb page: http://%s/ (the password is in %s/token)"
                                .formatted(
                                        Plural.of(size.workers(), "worker"),
                                        Plural.of(size.slots(), "slot"),
                                        size.workerMemory(),
                                        started.coordinators().getFirst(),
                                        started.credentials()));
        return Main.DONE;
    }

    @Command(name = "stop", description = "Stops the nodes. Published data and series stay.")
    int stop(
            @Option(names = "--dir", required = true, paramLabel = "D", description = FOLDER) Path folder,
            @Mixin Printer printer)
            throws IOException {
        new LocalCluster(folder).stop();
        printer.print(Map.of("stopped", true), () -> "Stopped.");
        return Main.DONE;
    }
}
