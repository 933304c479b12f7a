package reckon.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.member.Ports;
import reckon.input.Scratch;
import reckon.net.Address;
import reckon.plan.ReckonException;
import reckon.site.SiteMessage;
import reckon.site.SiteService;
import reckon.worker.HeapToucher;
import reckon.worker.RestartNeededException;
import reckon.worker.WorkerNode;

@Command(
        name = "worker",
        description = "Runs one worker in the foreground. On SIGTERM it hands its work over first.",
        sortOptions = false)
final class WorkerCommand implements Callable<Integer> {
    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The addresses of all coordinators.")
    List<String> coordinators;

    @Mixin
    NodeOptions node;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where other nodes reach it. Port 0 takes a free one. Default: ${DEFAULT-VALUE}.")
    String listen = "127.0.0.1:0";

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description =
                    "Workers of one machine fail together and read the same disks. Default: the host of --listen.")
    @Nullable
    String machine;

    @Option(
            names = "--zone",
            paramLabel = "Z",
            description = "Machines of one zone may fail together, so durable blocks are copied to another zone.")
    @Nullable
    String zone;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "Its name for people. Default: the machine and the name of --dir.")
    @Nullable
    String id;

    @Option(
            names = "--slots",
            paramLabel = "S",
            description = "Tasks that it runs at once. Default: the cores, as far as memory allows.")
    @Nullable
    Integer slots;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "All of its memory, such as 600m or 2g. Default: ${DEFAULT-VALUE}.")
    String memory = "2g";

    @Option(
            names = "--scratch-limit",
            paramLabel = "SIZE",
            description = "The most disk that spilled blocks may take. Default: all that is free.")
    @Nullable
    String scratchLimit;

    @Option(
            names = "--notice",
            paramLabel = "T",
            description = "How long it may take to hand its work over, such as 2m. Default: ${DEFAULT-VALUE}.")
    String notice = "25s";

    @Override
    public Integer call() throws IOException {
        Duration longestDrain = Deadline.span(notice)
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "the notice '" + notice + "' is not like 90s or 2m"));
        Address address = Address.parse(listen);
        String host = Objects.requireNonNullElse(machine, address.host());
        long memoryBytes = Sizes.bytes(memory);
        WorkerNode.Settings settings = new WorkerNode.Settings(
                Objects.requireNonNullElse(id, host + "/" + node.folder().getFileName()),
                host,
                address,
                coordinators.stream()
                        .map(coordinator ->
                                Ports.forWorkers(Address.parse(coordinator)).toString())
                        .toList(),
                node.folder(),
                Objects.requireNonNullElse(
                        slots,
                        Sizes.slotsWithin(memoryBytes, Runtime.getRuntime().availableProcessors())),
                memoryBytes,
                scratchLimit == null ? Long.MAX_VALUE : Sizes.bytes(scratchLimit),
                node.inputRoots(),
                zone);
        HeapToucher.start();
        try (WorkerNode worker = new WorkerNode(
                settings,
                node.credentials(),
                List.of(SiteMessage.class),
                new SiteService(settings.inputRoots())::handle)) {
            var onSignal = new Thread(() -> {
                worker.drain(longestDrain);
                Scratch.remove();
                // Java would otherwise exit with the signal's number.
                Runtime.getRuntime().halt(Main.DONE);
            });
            Runtime.getRuntime().addShutdownHook(onSignal);
            Throwable failure = worker.awaitFailure();
            Runtime.getRuntime().removeShutdownHook(onSignal);
            if (failure instanceof RestartNeededException) {
                Restart.inPlace();
            }
            throw new IllegalStateException("the worker stopped", failure);
        }
    }
}
