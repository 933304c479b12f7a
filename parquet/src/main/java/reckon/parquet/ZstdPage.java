package reckon.parquet;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.WeakReference;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * A large page of zstd, which is unpacked as it is read. DuckDB writes a row group's texts as one page of tens of megabytes,
 * and a few of those at once would fill a small heap. Its bytes are a window that moves over the page.
 */
final class ZstdPage extends ByteCursor {
    private static final int WINDOW_BYTES = 2 * RandomAccess.PIECE_BYTES;

    /** A smaller page stays in the cache. */
    private static final int LEAST_WINDOWS = 4;

    /** The library refuses to look further back than this in a stream. */
    private static final int MOST_BYTES = 1 << 27;

    /** Each has the library's own window, of a few megabytes outside the heap, so the collector may take them. */
    private static final BlockingDeque<WeakReference<MemorySegment>> IDLE_CONTEXTS = new LinkedBlockingDeque<>(16);

    private final Workspace workspace;
    private final byte[] stored;
    private final int storedEnd;
    private final long[] storedAt = {0};
    private final long[] filled = {0};
    private @Nullable MemorySegment context = Library.context();
    private long bytesLeft;
    private boolean isInFrame = true;

    /** @param stored borrowed from the workspace, with the page as the file has it */
    ZstdPage(PageHeader header, byte[] stored, Workspace workspace) {
        super(workspace.borrow(windowBytes(header)), 0, header.definitionBytes);
        this.workspace = workspace;
        this.stored = stored;
        storedEnd = header.storedBytes;
        storedAt[0] = (long) header.repetitionBytes + end;
        bytesLeft = header.plainBytes - storedAt[0];
        System.arraycopy(stored, header.repetitionBytes, bytes, 0, end);
        move();
    }

    /** The first window has all levels, at no more than two bytes each. */
    private static int windowBytes(PageHeader header) {
        return WINDOW_BYTES + 2 * header.values;
    }

    static boolean suits(PageHeader header) {
        return header.compressed
                && header.encoding == PageHeader.PLAIN
                && header.definitionBytes <= WINDOW_BYTES
                && header.plainBytes >= LEAST_WINDOWS * (WINDOW_BYTES + 2L * header.values)
                && header.plainBytes <= MOST_BYTES
                && NativeCodecs.zstd().isPresent();
    }

    /** Of the whole page. */
    long remaining() {
        return bytesLeft + end - position;
    }

    /** The length of the next text, which the page is sure to have room for. */
    int nextLength() {
        if (end - position < Integer.BYTES) {
            move();
        }
        int length = littleEndianInt();
        if (length < 0 || length > remaining()) {
            throw new IndexOutOfBoundsException("the data ends too early");
        }
        return length;
    }

    /** @param target null to pass over the bytes */
    void copy(int length, byte @Nullable [] target, int at) {
        for (int done = 0; done < length; ) {
            if (position == end) {
                move();
            }
            int part = Math.min(length - done, end - position);
            if (target != null) {
                System.arraycopy(bytes, position, target, at + done, part);
            }
            position += part;
            done += part;
        }
    }

    /** Keeps what has not been read, and fills the rest of the window. */
    private void move() {
        System.arraycopy(bytes, position, bytes, 0, end - position);
        end -= position;
        position = 0;
        filled[0] = end;
        int room = bytes.length - PADDING;
        try {
            while (context != null && filled[0] < room && (isInFrame || storedAt[0] < storedEnd)) {
                long before = filled[0] + storedAt[0];
                isInFrame = Library.unpack(context, bytes, room, filled, stored, storedEnd, storedAt);
                if (filled[0] + storedAt[0] == before) {
                    throw new MalformedParquetException("a page cannot be decompressed: it is cut short");
                }
            }
            bytesLeft -= filled[0] - end;
            end = (int) filled[0];
            if (bytesLeft < 0 || (end < room && bytesLeft > 0)) {
                throw new MalformedParquetException("a page does not have the size that its header gives");
            }
        } catch (MalformedParquetException e) {
            context = null;
            throw e;
        }
    }

    /** Damage may show only at the page's end, so it unpacks the rest too. */
    void finish() {
        while (context != null && (isInFrame || storedAt[0] < storedEnd)) {
            position = end;
            move();
        }
        if (context != null) {
            var _ = IDLE_CONTEXTS.offerFirst(new WeakReference<>(context));
            context = null;
            workspace.giveBack(stored);
        }
    }

    /** The libzstd that aircompressor ships, whose own binding takes only whole pages. */
    @SuppressWarnings("restricted")
    private static final class Library {
        private static final MethodHandle CREATE = call("ZSTD_createDStream", FunctionDescriptor.of(ADDRESS));
        private static final MethodHandle FREE = call("ZSTD_freeDStream", FunctionDescriptor.ofVoid(ADDRESS));
        private static final MethodHandle IS_ERROR = call("ZSTD_isError", FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
        private static final MethodHandle UNPACK = call(
                "ZSTD_decompressStream_simpleArgs",
                FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS));

        private static MethodHandle call(String name, FunctionDescriptor signature) {
            MemorySegment function = NativeCodecs.zstd().orElseThrow().findOrThrow(name);
            return Linker.nativeLinker().downcallHandle(function, signature, Linker.Option.critical(true));
        }

        /** The collector frees one that does not come back. */
        static MemorySegment context() {
            var known = IDLE_CONTEXTS.pollFirst();
            MemorySegment idle = known == null ? null : known.get();
            try {
                return idle != null
                        ? idle
                        : ((MemorySegment) CREATE.invokeExact()).reinterpret(Arena.ofAuto(), Library::free);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }

        private static void free(MemorySegment context) {
            try {
                FREE.invokeExact(context);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }

        /** Moves both positions on, and tells whether it stopped within a frame. */
        static boolean unpack(
                MemorySegment context, byte[] out, int outEnd, long[] outAt, byte[] in, int inEnd, long[] inAt) {
            long answer;
            boolean failed;
            try {
                answer = (long) UNPACK.invokeExact(
                        context,
                        MemorySegment.ofArray(out),
                        (long) outEnd,
                        MemorySegment.ofArray(outAt),
                        MemorySegment.ofArray(in),
                        (long) inEnd,
                        MemorySegment.ofArray(inAt));
                failed = (int) IS_ERROR.invokeExact(answer) != 0;
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
            if (failed) {
                throw new MalformedParquetException("a page cannot be decompressed: zstd's error " + -answer);
            }
            return answer != 0;
        }
    }
}
