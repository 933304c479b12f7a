package reckon.worker;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.input.Scratch;
import reckon.input.site.InputRoots;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.net.TrafficWarmUp;
import reckon.net.Transport;
import reckon.peers.Role;
import reckon.plan.ReckonException;
import reckon.site.SiteMessage;
import reckon.task.Folders;
import reckon.task.Kernel;
import reckon.task.MemorySplit;

/** One worker. It runs from its construction until it is closed, and finds the leader by itself. */
public final class WorkerNode implements AutoCloseable {
    /**
     * @param coordinators the addresses on which all coordinators listen to workers
     * @param dir this worker's alone; its scratch is emptied at every start
     * @param memoryBytes for the whole process
     * @param blockDiskBytes the most that blocks may take of the disk, beyond which it counts as full
     */
    public record Settings(
            String id,
            String machine,
            Address listen,
            List<String> coordinators,
            Path dir,
            int slots,
            long memoryBytes,
            long blockDiskBytes,
            InputRoots inputRoots,
            @Nullable String zone) {
        public Settings(
                String id,
                String machine,
                Address listen,
                List<String> coordinators,
                Path dir,
                int slots,
                long memoryBytes,
                long blockDiskBytes,
                InputRoots inputRoots) {
            this(id, machine, listen, coordinators, dir, slots, memoryBytes, blockDiskBytes, inputRoots, null);
        }
    }

    /** Takes the messages that are not the scheduler's, on a thread of the transport. */
    public interface Handler {
        void handle(Transport transport, String from, Object message);
    }

    record Messaging(Credentials credentials, List<Class<?>> otherFamilies, Handler handler) {
        Messaging with(Preparer preparer) {
            return new Messaging(credentials, otherFamilies, (transport, from, message) -> {
                if (message instanceof SiteMessage.AskPreparation ask) {
                    preparer.handle(transport, from, ask);
                } else if (message instanceof SiteMessage.AskRegrouping ask) {
                    preparer.handle(transport, from, ask);
                } else {
                    handler.handle(transport, from, message);
                }
            });
        }
    }

    private final FileChannel lockFile;
    private final Path scratch;
    private final TaskRunner runner;
    private final WorkerHost host;

    /** @param otherFamilies the transport's families after {@link reckon.protocol.Message} */
    public WorkerNode(Settings settings, Credentials credentials, List<Class<?>> otherFamilies, Handler handler)
            throws IOException {
        this(
                settings,
                new Messaging(credentials, otherFamilies, handler),
                memoryOf(settings).keptBlockBytes(),
                folder -> new KernelRunner(
                        new Kernel(folder, settings.slots(), memoryOf(settings)),
                        new PlayedRuns(folder.resolve("played"), memoryOf(settings)),
                        stopped -> TrafficWarmUp.round(credentials.identity(Role.WORKER), stopped),
                        stopped -> IdleWarmUp.warmStore(credentials, stopped),
                        settings.inputRoots(),
                        memoryOf(settings)));
    }

    WorkerNode(Settings settings, Messaging messaging, long keptBlockBytes, Function<Path, TaskRunner> runners)
            throws IOException {
        lockFile = lock(settings.dir());
        scratch = settings.dir().resolve("scratch");
        Folders.delete(scratch);
        Scratch.sweep();
        Path tasks = Files.createDirectories(scratch.resolve("tasks"));
        requireHardLinks(tasks);
        runner = runners.apply(tasks);
        Path blocks = Files.createDirectories(scratch.resolve("blocks"));
        Preparer preparer = new Preparer(runner, settings, Files.createDirectories(scratch.resolve("prepared")));
        host = new WorkerHost(
                settings, messaging.with(preparer), new WorkerHost.BlockRoom(keptBlockBytes, blocks), runner);
    }

    /** Only by a second link can a block that DuckDB has spilled be checked once it was read. */
    static void requireHardLinks(Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("probe"));
        try {
            Files.delete(Files.createLink(folder.resolve("probe-link"), file));
        } catch (FileSystemException | UnsupportedOperationException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "Cannot make a hard link in %s (%s). Without one, damage to spilled rows can go unnoticed. Give this worker a --dir on a file system with hard links."
                            .formatted(folder, e.getMessage()),
                    e);
        }
        Files.delete(file);
    }

    static MemorySplit memoryOf(Settings settings) {
        return MemorySplit.of(settings.memoryBytes(), settings.slots());
    }

    private static FileChannel lock(Path dir) throws IOException {
        Files.createDirectories(dir);
        FileChannel file =
                FileChannel.open(dir.resolve("worker.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new ReckonException(ReckonException.Kind.USAGE, "Another worker is using the folder " + dir);
        }
        return file;
    }

    /** Returns within the notice, once other workers have what runs still need. The process must then end. */
    public void drain(Duration notice) {
        host.drain(notice.toMillis());
        host.fallSilent();
        Folders.deleteIfPossible(scratch);
    }

    /** Waits for an internal error, after which the worker is silent and its process should end. */
    public Throwable awaitFailure() {
        return host.failure().join();
    }

    @Override
    public void close() throws IOException {
        if (host.stop()) {
            runner.close();
        }
        Folders.deleteIfPossible(scratch);
        lockFile.close();
    }
}
