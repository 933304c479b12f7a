package reckon.acceptance.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import reckon.api.ApiJson;
import tools.jackson.databind.JsonNode;

/** A client that knows one address and follows no redirect. An empty token is left out. */
record Http(String address, String token, String scheme) {
    private static final HttpClient CLIENT = HttpClient.newHttpClient();

    Http(String address, String token) {
        this(address, token, "Bearer");
    }

    /** Sends the token as the password of a login. */
    static Http browser(String address, String token) {
        byte[] login = ("viewer:" + token).getBytes(StandardCharsets.UTF_8);
        return new Http(address, Base64.getEncoder().encodeToString(login), "Basic");
    }

    HttpResponse<String> get(String path) {
        return send(request(path));
    }

    HttpResponse<String> post(String path, Object body) {
        return send(request(path).POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body))));
    }

    static JsonNode ok(HttpResponse<String> response) {
        if (response.statusCode() != 200) {
            throw new AssertionError(response + ": " + response.body());
        }
        return ApiJson.MAPPER.readTree(response.body());
    }

    private HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + path));
        return token.isEmpty() ? request : request.header("Authorization", scheme + " " + token);
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) {
        try {
            return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
