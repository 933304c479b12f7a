import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;

/** A client's connection. What is written to it leaves at the next {@link #flush}. */
record Connection(Gathering socket, InputStream in, OutputStream out, byte[] buffer) {
    /** TLS writes and flushes each 16 KiB. This gathers them, so that the store stays cheap. */
    static final class Gathering extends Socket {
        private OutputStream gathered;
        private boolean isCorked;

        @Override
        public OutputStream getOutputStream() throws IOException {
            if (gathered == null) {
                gathered = new BufferedOutputStream(super.getOutputStream(), 2 * Link.CHUNK_BYTES) {
                    @Override
                    public void flush() throws IOException {
                        if (!isCorked) {
                            super.flush();
                        }
                    }
                };
            }
            return gathered;
        }
    }

    /** @param above the same socket, or TLS over it once the handshake is done */
    static Connection of(Gathering socket, Socket above) throws IOException {
        socket.isCorked = true;
        return new Connection(
                socket,
                new BufferedInputStream(above.getInputStream()),
                above.getOutputStream(),
                new byte[Link.CHUNK_BYTES]);
    }

    /** The start of the buffer. */
    void send(int count) throws IOException {
        out.write(buffer, 0, count);
        flush();
    }

    void flush() throws IOException {
        socket.isCorked = false;
        socket.getOutputStream().flush();
        socket.isCorked = true;
    }
}
