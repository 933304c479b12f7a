package reckon.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ConnectionClosedException;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/** One request and its answer, on a connection of a {@link Host}. Any thread may abort it. */
final class Exchange implements ExecutableHttpRequest {
    private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();
    private static final int BUFFER_BYTES = 64 << 10;

    /** A new connection is cheaper than reading more than this in vain. */
    private static final long MOST_SKIPPED_BYTES = 64 << 10;

    private final Host host;
    private final HttpExecuteRequest request;
    private final AtomicReference<@Nullable Connection> held = new AtomicReference<>();
    private volatile boolean isAborted;

    Exchange(Host host, HttpExecuteRequest request) {
        this.host = host;
        this.request = request;
    }

    /** The store may have hung up an idle connection. A read finds that out by trying, and a write must look first. */
    @Override
    public HttpExecuteResponse call() throws IOException {
        SdkHttpMethod method = request.httpRequest().method();
        boolean isRead = method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD;
        for (Connection idle; (idle = host.takeIdle()) != null; ) {
            if (!isRead && isHungUp(idle)) {
                host.discard(idle);
                continue;
            }
            try {
                return send(idle);
            } catch (IOException e) {
                if (!isRead || e instanceof SocketTimeoutException || isGivenUp()) {
                    throw failed(idle, e);
                }
                release(false);
            }
        }
        Connection fresh = host.connect();
        try {
            return send(fresh);
        } catch (IOException e) {
            throw failed(fresh, e);
        }
    }

    private static boolean isHungUp(Connection connection) {
        try {
            return connection.http().isStale();
        } catch (IOException e) {
            return true;
        }
    }

    private boolean isGivenUp() {
        return isAborted || Thread.currentThread().isInterrupted();
    }

    private IOException failed(Connection connection, IOException cause) {
        release(false);
        if (!isGivenUp()) {
            host.shun(connection.address());
        }
        return switch (cause) {
            case ConnectionClosedException _ -> withCause(new EOFException("the answer broke off"), cause);
            case NoHttpResponseException _ ->
                withCause(new SocketException("the store hung up without an answer"), cause);
            default -> cause;
        };
    }

    private static IOException withCause(IOException failure, IOException cause) {
        failure.initCause(cause);
        return failure;
    }

    private HttpExecuteResponse send(Connection connection) throws IOException {
        held.set(connection);
        if (isAborted) {
            throw new SocketException("the request was given up");
        }
        try {
            ClassicHttpRequest sent = translated();
            HttpCoreContext context = HttpCoreContext.create();
            ClassicHttpResponse answer = EXECUTOR.execute(sent, connection.http(), context);
            // A write that was refused before its body was sent leaves the two sides at odds.
            boolean isReusable = connection.http().isConsistent()
                    && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(sent, answer, context);
            SdkHttpResponse.Builder head =
                    SdkHttpResponse.builder().statusCode(answer.getCode()).statusText(answer.getReasonPhrase());
            for (Header header : answer.getHeaders()) {
                head.appendHeader(header.getName(), header.getValue());
            }
            HttpEntity entity = answer.getEntity();
            InputStream body = InputStream.nullInputStream();
            if (entity == null || entity.getContentLength() == 0) {
                release(isReusable);
            } else {
                body = new Body(connection, entity, isReusable);
            }
            return HttpExecuteResponse.builder()
                    .response(head.build())
                    .responseBody(AbortableInputStream.create(body, this))
                    .build();
        } catch (HttpException e) {
            throw new IOException(e.getMessage(), e);
        } catch (RuntimeException e) {
            release(false);
            throw e;
        }
    }

    private ClassicHttpRequest translated() throws IOException {
        SdkHttpRequest head = request.httpRequest();
        String path = head.encodedPath().isEmpty() ? "/" : head.encodedPath();
        ClassicHttpRequest sent = new BasicClassicHttpRequest(
                head.method().name(),
                null,
                null,
                head.encodedQueryParameters().map(query -> path + "?" + query).orElse(path));
        head.forEachHeader((name, values) -> values.forEach(value -> sent.addHeader(name, value)));
        if (!sent.containsHeader(HttpHeaders.HOST)) {
            sent.addHeader(HttpHeaders.HOST, host.authority());
        }
        if (head.method() == SdkHttpMethod.PUT || head.method() == SdkHttpMethod.POST) {
            ContentStreamProvider content = request.contentStreamProvider().orElse(InputStream::nullInputStream);
            Optional<String> length = head.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH);
            if (length.isPresent()) {
                sent.setEntity(new EntityTemplate(Long.parseLong(length.get()), null, null, out -> {
                    try (InputStream in = content.newStream()) {
                        IOUtils.copy(in, out, BUFFER_BYTES);
                    }
                }));
            } else {
                byte[] bytes = content.newStream().readAllBytes();
                sent.addHeader(HttpHeaders.CONTENT_LENGTH, bytes.length);
                sent.setEntity(new ByteArrayEntity(bytes, null));
            }
        }
        return sent;
    }

    private void release(boolean isReusable) {
        Connection connection = held.getAndSet(null);
        if (connection != null && isReusable) {
            host.keep(connection);
        } else if (connection != null) {
            host.discard(connection);
        }
    }

    @Override
    public void abort() {
        isAborted = true;
        release(false);
    }

    /** It gives the connection back with its last byte, and touches it no more. */
    private final class Body extends ProxyInputStream {
        private final Connection connection;
        private final boolean isReusable;
        /** Negative if the answer does not say. */
        private long leftBytes;

        Body(Connection connection, HttpEntity entity, boolean isReusable) throws IOException {
            super(entity.getContent());
            this.connection = connection;
            this.isReusable = isReusable;
            leftBytes = entity.getContentLength();
        }

        @Override
        protected void afterRead(int count) {
            leftBytes = count < 0 ? 0 : leftBytes - count;
            if (leftBytes == 0) {
                in = InputStream.nullInputStream();
                release(isReusable);
            }
        }

        @Override
        public long skip(long count) throws IOException {
            return IOUtils.skip(this, count, () -> new byte[BUFFER_BYTES]);
        }

        @Override
        protected void handleIOException(IOException e) throws IOException {
            throw failed(connection, e);
        }

        @Override
        public void close() {
            try {
                if (held.get() != null && isReusable && leftBytes <= MOST_SKIPPED_BYTES) {
                    var _ = skip(MOST_SKIPPED_BYTES);
                }
            } catch (IOException e) {
                // Its reader has all that it wanted.
            } finally {
                release(false);
            }
        }
    }
}
