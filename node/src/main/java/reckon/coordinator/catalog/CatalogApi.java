package reckon.coordinator.catalog;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.Https;
import reckon.api.Request;
import reckon.api.Route;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.RecordedAnswers;
import reckon.iceberg.catalog.NamespaceStatus;
import reckon.iceberg.catalog.RestCatalog;
import reckon.net.Address;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;

/**
 * The routes of namespaces, and those of the Iceberg REST catalog.
 *
 * @param catalog throws unless this coordinator leads, as does the publisher
 */
public record CatalogApi(
        Address address, RecordedAnswers answers, Supplier<CatalogHost> catalog, Supplier<Publisher> publisher) {
    private static final String ROOT = "/iceberg";
    private static final Duration LONGEST_ELECTION = Duration.ofSeconds(10);
    private static final int UNAVAILABLE = 503;

    private record Creation(@Nullable String pattern) {}

    private record Created(String uri, @JsonUnwrapped NamespaceStatus namespace) {}

    private record Listing(String uri, List<NamespaceStatus> namespaces) {}

    public List<Route> routes() {
        return List.of(
                Route.slowGet(
                                "/v1/namespaces",
                                request -> Optional.of(new Listing(
                                        uri(),
                                        Lists.filter(
                                                host().refresh(),
                                                namespace -> request.caller().sees(namespace.pattern())))))
                        .inProjects(Route.Reach.OWN_PART),
                Route.post("/v1/namespaces/*", this::create),
                Route.post("/v1/namespaces/*/drop", this::drop),
                rest("/v1/config", (catalog, _) -> catalog.config()),
                rest("/v1/namespaces", (catalog, request) -> catalog.namespacesIn(parentOf(request))),
                rest("/v1/namespaces/*", (catalog, request) -> catalog.namespace(request.argument())),
                rest("/v1/namespaces/*/tables", (catalog, request) -> catalog.tables(request.argument())),
                rest(
                        "/v1/namespaces/*/tables/*",
                        (catalog, request) -> catalog.table(
                                request.argument(), request.arguments().getLast())));
    }

    private CatalogHost host() {
        return catalog.get();
    }

    private String uri() {
        return Https.originOf(address) + ROOT;
    }

    private Optional<Created> create(Request request) {
        String pattern = Optional.ofNullable(request.bodyAs(Creation.class).pattern())
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "the request needs `pattern`"));
        host().namespaces().create(request.argument(), pattern);
        publisher.get().writeEmptyEntry();
        return host().refresh().stream()
                .filter(namespace -> namespace.name().equals(request.argument()))
                .findFirst()
                .map(namespace -> new Created(uri(), namespace));
    }

    private Optional<?> drop(Request request) {
        String name = request.argument();
        List<String> meant = answers.chosenOnce(
                "drop",
                request,
                () -> host().namespaces().identityOf(name).stream().toList());
        if (host().namespaces().identityOf(name).filter(meant::contains).isPresent()) {
            var _ = host().namespaces().drop(name);
        }
        var _ = host().refresh();
        return Optional.of(Map.of("dropped", name)).filter(_ -> !meant.isEmpty());
    }

    private Route rest(String path, BiFunction<RestCatalog, Request, RestCatalog.Answer> handler) {
        return Route.get(ROOT + path, request -> {
                    try {
                        return Optional.of(sent(handler.apply(
                                host().rest(Project.prefixOf(request.caller().project())), request)));
                    } catch (ReckonException e) {
                        return Optional.of(unavailable(e.getMessage()));
                    }
                })
                .waitingForALeader(LONGEST_ELECTION)
                .inProjects(Route.Reach.OWN_PART);
    }

    private static String parentOf(Request request) {
        return request.query().getOrDefault("parent", "");
    }

    private static Route.Answer unavailable(String why) {
        return sent(RestCatalog.Answer.error(UNAVAILABLE, "ServiceUnavailableException", why));
    }

    private static Route.Answer sent(RestCatalog.Answer answer) {
        return new Route.Answer(answer.status(), answer.body());
    }
}
