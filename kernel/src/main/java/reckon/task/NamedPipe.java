package reckon.task;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Lets DuckDB, which writes only to a path, write to a stream. The bytes never rest on a disk unchecked. */
public final class NamedPipe {
    private static final MethodHandle MKFIFO = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("mkfifo"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final int ONLY_THE_OWNER = 0600;

    private NamedPipe() {}

    /** @param writer writes to the path on this thread, and has closed it when it returns or throws */
    public static long through(Path pipe, OutputStream out, LongSupplier writer) throws IOException {
        create(pipe);
        try {
            CompletableFuture<@Nullable IOException> copied;
            long result;
            // While both ends are open here, no other opening waits, and the reader sees no end.
            try (FileChannel _ = FileChannel.open(pipe, READ, WRITE)) {
                InputStream in = new FileInputStream(pipe.toFile());
                copied = CompletableFuture.supplyAsync(
                        () -> copy(in, out), Thread.ofPlatform().daemon().name("table-pipe")::start);
                result = writer.getAsLong();
            }
            IOException failure = copied.join();
            if (failure != null) {
                throw failure;
            }
            return result;
        } finally {
            Files.deleteIfExists(pipe);
        }
    }

    /** It reads to the end even after a failure, or the writer would wait for ever. */
    private static @Nullable IOException copy(InputStream in, OutputStream out) {
        try (in) {
            try {
                in.transferTo(out);
            } finally {
                in.transferTo(OutputStream.nullOutputStream());
            }
            return null;
        } catch (IOException e) {
            return e;
        }
    }

    private static void create(Path pipe) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            if ((int) MKFIFO.invokeExact(arena.allocateFrom(pipe.toString()), ONLY_THE_OWNER) == 0) {
                return;
            }
        } catch (Throwable e) {
            throw new IOException("Cannot make the named pipe " + pipe, e);
        }
        // If the disk is full or read-only, this says so.
        Files.delete(Files.createFile(pipe));
        throw new IOException("Cannot make the named pipe " + pipe);
    }
}
