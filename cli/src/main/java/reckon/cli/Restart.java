package reckon.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Starts this program anew in its own process. It keeps its id, so it needs no supervisor, and none loses sight of it. */
final class Restart {
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int STANDARD_ERROR = 2;

    private Restart() {}

    /** Returns only if the system cannot do that. */
    static void inPlace() {
        try (Arena arena = Arena.ofConfined()) {
            List<String> words =
                    List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0", -1));
            // Each word ends with a zero, so the place of the last is left for the closing null.
            MemorySegment arguments = arena.allocate(ADDRESS, words.size());
            for (int word = 0; word < words.size() - 1; word++) {
                arguments.setAtIndex(ADDRESS, word, arena.allocateFrom(words.get(word)));
            }
            ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
            MethodHandle fcntl = function(
                    "fcntl",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2));
            MethodHandle execv = function("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
            MemorySegment program = arena.allocateFrom(words.getFirst());
            for (String open : Objects.requireNonNull(new File("/proc/self/fd").list())) {
                if (Integer.parseInt(open) > STANDARD_ERROR) {
                    fcntl.invoke(Integer.parseInt(open), F_SETFD, FD_CLOEXEC);
                }
            }
            execv.invoke(program, arguments);
        } catch (Throwable e) {
            Printer.printError("cannot start again in this process: " + e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
    }
}
