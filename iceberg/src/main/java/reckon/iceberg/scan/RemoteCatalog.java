package reckon.iceberg.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.TRANSIENT;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import reckon.plan.Json;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A lake's REST catalog. A pipeline gives only its name, so it can neither hold a token nor choose whom the node calls. */
final class RemoteCatalog {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int QUOTED_CHARACTERS = 300;
    private static final String PLANNING = "scan-planning-mode";
    private static final String ALWAYS_TRUE = "true|\\{\"type\":\"true\"}";

    private final String name;
    private final String uri;
    private final String token;
    private final String warehouse;

    private RemoteCatalog(String name, String variable, Map<String, String> environment) {
        this.name = name;
        uri = environment.getOrDefault(variable + "_URI", "").replaceFirst("/+$", "");
        token = environment.getOrDefault(variable + "_TOKEN", "").strip();
        warehouse = environment.getOrDefault(variable + "_WAREHOUSE", "");
    }

    static RemoteCatalog named(String name, Map<String, String> environment) {
        String variable = "RECKON_CATALOG_" + name.toUpperCase(Locale.ROOT);
        RemoteCatalog catalog = new RemoteCatalog(name, variable, environment);
        if (!catalog.uri.matches("https?://\\S+")) {
            throw new ReckonException(
                    USAGE,
                    "There is no catalog '%s'. Start the coordinators with its URL in %s_URI."
                            .formatted(name, variable));
        }
        return catalog;
    }

    /**
     * The path of the table's current metadata file under the run's input. The catalog is asked with the coordinators' token,
     * so the run is told no more of a table elsewhere than of one that does not exist.
     */
    String metadataOf(String table, String root) {
        int dot = table.lastIndexOf('.');
        if (dot < 1) {
            throw new ReckonException(
                    USAGE, "A table of a catalog is named as NAMESPACE.TABLE, and not as " + table + ".");
        }
        try (HttpClient client = HttpClient.newHttpClient()) {
            JsonNode config =
                    bodyOf(get(client, uri, "config" + (warehouse.isEmpty() ? "" : "?warehouse=" + encode(warehouse))));
            String prefix = setting(config, "prefix", "");
            String path = "%snamespaces/%s/tables/%s?snapshots=refs"
                    .formatted(
                            prefix.isEmpty() ? "" : prefix + "/",
                            encode(table.substring(0, dot)).replace(".", setting(config, "namespace-separator", "%1F")),
                            encode(table.substring(dot + 1)));
            HttpResponse<String> answer = get(client, uriFrom(config), path);
            if (answer.statusCode() == 404) {
                throw noSuch(table, root);
            }
            JsonNode loaded = bodyOf(answer);
            String file = Locations.ifUnder(
                            root, loaded.required("metadata-location").asString())
                    .orElseThrow(() -> noSuch(table, root));
            requireUnrestricted(table, loaded, config);
            return file;
        } catch (JacksonException e) {
            throw new ReckonException(
                    DATA, "The catalog '%s' does not answer as an Iceberg REST catalog does.".formatted(name), e);
        } catch (IOException e) {
            throw ReckonException.of("reach the catalog '" + name + "'", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ReckonException(TRANSIENT, "Interrupted while asking the catalog '" + name + "'.", e);
        }
    }

    private ReckonException noSuch(String table, String root) {
        return new ReckonException(
                USAGE,
                "The catalog '%s' has no table %s under the run's input, %s. Check its name, or give an --input that holds all of the table."
                        .formatted(name, table, Mounts.of(root)));
    }

    private static String setting(JsonNode config, String key, String absent) {
        return config.path("overrides")
                .path(key)
                .asString(config.path("defaults").path(key).asString(absent));
    }

    /** A catalog may name another address for all further requests. The token goes there, so TLS is not given up. */
    private String uriFrom(JsonNode config) {
        String other = config.path("overrides").path("uri").asString(uri).replaceFirst("/+$", "");
        if (!other.matches(uri.startsWith("https:") ? "https://\\S+" : "https?://\\S+")) {
            throw new ReckonException(
                    DATA,
                    "The catalog '%s' at %s refers to '%s', which is no URL, or one without TLS. Correct the uri in the catalog's settings."
                            .formatted(name, uri, other));
        }
        return other;
    }

    /** Reckon reads the table's files itself, so it would show what the catalog means to hide. */
    private void requireUnrestricted(String table, JsonNode loaded, JsonNode config) {
        String planner = loaded.path("config").path(PLANNING).asString(setting(config, PLANNING, "client"));
        JsonNode restrictions = loaded.path("read-restrictions");
        JsonNode filter = restrictions.path("required-row-filter");
        if (!planner.equalsIgnoreCase("client")) {
            throw restricted(table, "plans the scans itself (%s is %s)".formatted(PLANNING, planner));
        }
        if (restrictions.hasNonNull("required-row-filter") && !filter.toString().matches(ALWAYS_TRUE)) {
            throw restricted(table, "demands a row filter");
        }
        if (!restrictions.path("required-column-projections").isEmpty()) {
            throw restricted(table, "demands that columns are masked");
        }
    }

    private ReckonException restricted(String table, String demand) {
        return new ReckonException(
                DATA,
                ("For %s, the catalog '%s' %s, which Reckon cannot follow. Start the coordinators with a token that may read"
                                + " the whole table and plan its scans, or read a copy of the permitted rows.")
                        .formatted(table, name, demand));
    }

    private HttpResponse<String> get(HttpClient client, String base, String path)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + "/v1/" + path));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return exchange(client, request.build());
    }

    private JsonNode bodyOf(HttpResponse<String> response) {
        int status = response.statusCode();
        if (status != 200) {
            String body = response.body()
                    .substring(0, Math.min(QUOTED_CHARACTERS, response.body().length()));
            throw new ReckonException(
                    status == 404 ? USAGE : status >= 500 || status == 429 ? TRANSIENT : DATA,
                    "The catalog '%s' answers %s with HTTP %d: %s"
                            .formatted(name, response.uri().getRawPath(), status, body));
        }
        return Json.TEXT.readTree(response.body());
    }

    /** A request's own time-out would end with the headers. */
    private HttpResponse<String> exchange(HttpClient client, HttpRequest request)
            throws IOException, InterruptedException {
        Future<HttpResponse<String>> answer = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            return answer.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (TimeoutException e) {
            throw new ReckonException(
                    TRANSIENT,
                    "The catalog '%s' gave no whole answer in %d s.".formatted(name, TIMEOUT.toSeconds()),
                    e);
        } finally {
            answer.cancel(true);
        }
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
