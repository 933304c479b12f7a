package reckon.sql.apart;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CancellationException;
import reckon.plan.Json;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;

/** Decodes a word as it arrives, and passes checkpoints meanwhile, since a bound pipeline takes a multiple of its bytes. */
final class IncomingWord extends InputStream {
    private static final int BYTES_BETWEEN_CHECKPOINTS = 256;

    private final InputStream pipe;
    private final Runnable onProgress;
    private int leftBytes;

    private IncomingWord(InputStream pipe, int bytes, Runnable onProgress) {
        this.pipe = pipe;
        this.leftBytes = bytes;
        this.onProgress = onProgress;
    }

    /** Reads what {@link ChildJvm#send} has sent. After a failure the pipe is of no more use. */
    static Word from(DataInputStream pipe, Runnable onProgress) throws IOException {
        var bytes = new IncomingWord(pipe, pipe.readInt(), onProgress);
        try {
            Word word = Json.BINARY.readValue(bytes, Word.class);
            pipe.skipNBytes(bytes.leftBytes);
            return word;
        } catch (JacksonException e) {
            switch (e.getCause()) {
                case IOException ended -> throw ended;
                case ReckonException refused -> throw refused;
                case CancellationException abandoned -> throw abandoned;
                case null, default -> throw e;
            }
        }
    }

    @Override
    public int read(byte[] into, int start, int length) throws IOException {
        if (leftBytes == 0) {
            return -1;
        }
        PlanningThread.checkpoint();
        int count = pipe.read(into, start, Math.min(length, Math.min(leftBytes, BYTES_BETWEEN_CHECKPOINTS)));
        if (count < 0) {
            throw new EOFException();
        }
        leftBytes -= count;
        onProgress.run();
        return count;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }
}
