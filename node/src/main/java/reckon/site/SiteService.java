package reckon.site;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import reckon.input.pin.PublishedFile;
import reckon.input.site.InputRoots;
import reckon.input.site.LocalSite;
import reckon.input.store.StoreRefusal;
import reckon.net.Transport;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** A worker's answers about the input that it can read. */
public final class SiteService {
    /** That one request has under way. */
    static final int MOST_SURVEYS = 16;

    private static final int THREADS = 2 * MOST_SURVEYS;
    private static final Duration BETWEEN_SIGNS = Duration.ofSeconds(2);

    private final InputRoots roots;
    private final Map<String, LocalSite> sites = new ConcurrentHashMap<>();
    private final Executor threads = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("site").daemon().factory());

    public SiteService(InputRoots roots) {
        this.roots = roots;
        threads.execute(() -> Json.prepare(SiteMessage.class));
    }

    /** Does not block. */
    public void handle(Transport transport, String from, Object message) {
        if (message instanceof SiteMessage.AskSurvey ask) {
            threads.execute(() -> survey(transport, from, ask));
        } else if (message instanceof SiteMessage.AskSample ask) {
            answer(
                    transport,
                    from,
                    ask.id(),
                    () -> new SiteMessage.Sampled(
                            ask.id(), siteFor(ask.warehouse()).sampleOnWorker(ask.request())));
        } else if (message instanceof SiteMessage.AskSums ask) {
            // On a thread of its own, so that no survey waits behind it.
            Thread.ofPlatform().name("sums").daemon().start(() -> reply(transport, from, ask.id(), () -> sum(ask)));
        } else if (message instanceof SiteMessage.AskInspection ask) {
            answer(
                    transport,
                    from,
                    ask.id(),
                    () -> new SiteMessage.Inspected(
                            ask.id(),
                            siteFor(ask.warehouse())
                                    .inspect(
                                            ask.inspection(),
                                            nowAndThen(
                                                    () -> transport.send(from, new SiteMessage.Advancing(ask.id()))))));
        }
    }

    private void survey(Transport transport, String from, SiteMessage.AskSurvey ask) {
        Runnable onFile = nowAndThen(() -> transport.send(from, new SiteMessage.Advancing(ask.id())));
        reply(
                transport,
                from,
                ask.id(),
                () -> new SiteMessage.Surveyed(
                        ask.id(),
                        Lists.map(
                                ask.requests(),
                                request -> siteFor(ask.warehouse()).survey(request, onFile))));
        try {
            ask.requests().stream()
                    .filter(request -> !request.spec().format().isColumnar())
                    .limit(1)
                    .forEach(first -> siteFor(ask.warehouse()).prepareSamples(first.root()));
        } catch (RuntimeException e) {
            // A sample that is asked for meets it again.
        }
    }

    /** For signs of progress. */
    public static Runnable nowAndThen(Runnable action) {
        AtomicLong lastNanos = new AtomicLong(System.nanoTime());
        return () -> {
            long last = lastNanos.get();
            long now = System.nanoTime();
            if (now - last > BETWEEN_SIGNS.toNanos() && lastNanos.compareAndSet(last, now)) {
                action.run();
            }
        };
    }

    /** A store that turns this machine away says nothing of the files. */
    private static SiteMessage sum(SiteMessage.AskSums ask) {
        try {
            return new SiteMessage.Summed(ask.id(), PublishedFile.summed(ask.warehouse(), ask.files()));
        } catch (ReckonException e) {
            throw StoreRefusal.caused(e) ? new ReckonException(ReckonException.Kind.TRANSIENT, e.getMessage(), e) : e;
        }
    }

    private LocalSite siteFor(String warehouse) {
        return sites.computeIfAbsent(warehouse, _ -> new LocalSite(roots.withoutStagingOf(warehouse)));
    }

    private void answer(Transport transport, String to, long id, Supplier<SiteMessage> work) {
        threads.execute(() -> reply(transport, to, id, work));
    }

    /** Sends the work's answer, or its failure. */
    public static void reply(Transport transport, String to, long id, Supplier<SiteMessage> work) {
        try {
            transport.send(to, work.get());
        } catch (ReckonException e) {
            transport.send(to, new SiteMessage.Failed(id, e.kind(), e.getMessage(), StoreRefusal.caused(e)));
        } catch (RuntimeException e) {
            transport.send(to, new SiteMessage.Failed(id, ReckonException.Kind.TRANSIENT, e.toString(), false));
        }
    }
}
