package reckon.input.fetch;

import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.parquet.ByteRange;
import reckon.s3.Download;

/** One request. It waits, is started, and is dropped; its bytes count against the window in between. */
final class Block {
    final ByteRange range;

    private final Window window;
    private final Function<ByteRange, Download> store;
    private @Nullable FutureTask<Download> answer;
    private boolean dropped;

    Block(ByteRange range, Window window, Function<ByteRange, Download> store) {
        this.range = range;
        this.window = window;
        this.store = store;
    }

    void start() {
        if (!dropped) {
            var _ = started();
        }
    }

    private Future<Download> started() {
        if (answer == null) {
            answer = new FutureTask<>(() -> window.pace.send(range.length(), () -> store.apply(range)));
            window.hold(heldBytes());
            Thread.ofVirtual().name("input-block").start(answer);
        }
        return answer;
    }

    private long heldBytes() {
        return Math.ceilDiv(range.length(), Download.SEGMENT_BYTES) * Download.SEGMENT_BYTES;
    }

    /** Waits for the answer, copies from the offset on as far as this block reaches, and returns the offset after that. */
    long read(long offset, ByteBuffer target) {
        int length = (int) Math.min(target.remaining(), range.end() - offset);
        Parallel.await(started()).copy((int) (offset - range.start()), length, target);
        return offset + length;
    }

    /** Breaks off a request that is under way. */
    void drop() {
        dropped = true;
        if (answer != null) {
            if (!answer.cancel(true) && answer.state() == Future.State.SUCCESS) {
                answer.resultNow().close();
            }
            answer = null;
            window.hold(-heldBytes());
        }
    }
}
