package reckon.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Finds a gateway that is not busy. Every object needs all machines of its erasure set, so the busiest sets the pace of
 * all uploads, and most of its traffic is what it takes as a gateway. The probe is unsigned and touches no disk, any answer
 * will do, and the upload goes on over its connection.
 */
record GatewayProbe(SdkHttpClient http, Duration longestWait) {
    private static final int CANDIDATES = 4;

    /** The index of the first to answer, of the one whose turn it is and some others. */
    int quickest(List<URI> gateways, int turn) throws InterruptedException {
        int own = Math.floorMod(turn, gateways.size());
        BlockingQueue<Integer> answered = new LinkedBlockingQueue<>();
        IntStream.concat(IntStream.of(own), ThreadLocalRandom.current().ints(0, gateways.size()))
                .distinct()
                .limit(Math.min(CANDIDATES, gateways.size()))
                .forEach(index -> ask(gateways.get(index), () -> answered.add(index)));
        Integer first = answered.poll(longestWait.toMillis(), TimeUnit.MILLISECONDS);
        return first == null ? own : first;
    }

    private void ask(URI gateway, Runnable onAnswer) {
        HttpExecuteRequest request = HttpExecuteRequest.builder()
                .request(SdkHttpRequest.builder()
                        .method(SdkHttpMethod.OPTIONS)
                        .uri(gateway.resolve("/"))
                        .build())
                .build();
        Thread.ofVirtual().name("store-probe").start(() -> {
            try (InputStream body = http.prepareRequest(request)
                    .call()
                    .responseBody()
                    .map(InputStream.class::cast)
                    .orElseGet(InputStream::nullInputStream)) {
                body.transferTo(OutputStream.nullOutputStream());
            } catch (IOException | UncheckedIOException e) {
                return;
            }
            onAnswer.run();
        });
    }
}
