package reckon.site;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import reckon.input.site.LocalSite;
import reckon.input.store.InputRoots;
import reckon.net.Transport;
import reckon.plan.Json;
import reckon.plan.ReckonException;

/** A worker's answers about its own disk. */
public final class SiteService {
    private static final int THREADS = 4;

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
            answer(
                    transport,
                    from,
                    ask.id(),
                    () -> new SiteMessage.Surveyed(
                            ask.id(),
                            ask.requests().stream()
                                    .map(siteFor(ask.warehouse())::survey)
                                    .toList()));
        } else if (message instanceof SiteMessage.AskSample ask) {
            answer(
                    transport,
                    from,
                    ask.id(),
                    () -> new SiteMessage.Sampled(
                            ask.id(), siteFor(ask.warehouse()).sample(ask.request())));
        } else if (message instanceof SiteMessage.AskInspection ask) {
            answer(
                    transport,
                    from,
                    ask.id(),
                    () -> new SiteMessage.Inspected(
                            ask.id(), siteFor(ask.warehouse()).inspect(ask.inspection())));
        }
    }

    private LocalSite siteFor(String warehouse) {
        return sites.computeIfAbsent(warehouse, _ -> new LocalSite(roots.withoutStagingOf(warehouse)));
    }

    private void answer(Transport transport, String to, long id, Supplier<SiteMessage> work) {
        threads.execute(() -> {
            try {
                transport.send(to, work.get());
            } catch (ReckonException e) {
                transport.send(to, new SiteMessage.Failed(id, e.kind(), e.getMessage()));
            } catch (RuntimeException e) {
                transport.send(to, new SiteMessage.Failed(id, ReckonException.Kind.TRANSIENT, e.toString()));
            }
        });
    }
}
