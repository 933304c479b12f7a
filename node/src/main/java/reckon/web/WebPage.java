package reckon.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.api.Route;

/** Serves the page's files from the jar. The page gets everything else from the API. */
public final class WebPage {
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    private WebPage() {}

    public static List<Route> routes() {
        return List.of(
                Route.get("/", _ -> file("index.html")).inProjects(Route.Reach.OWN_PART),
                Route.get("/page/*", request -> file(request.argument())).inProjects(Route.Reach.OWN_PART));
    }

    private static Optional<Route.Page> file(String name) {
        if (!name.matches("[a-z]+\\.(html|css|js)")) {
            return Optional.empty();
        }
        try (InputStream content = WebPage.class.getResourceAsStream(name)) {
            String type = TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
            return content == null ? Optional.empty() : Optional.of(new Route.Page(type, content.readAllBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
