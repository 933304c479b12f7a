package reckon.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.api.Tokens;
import reckon.client.Client;
import reckon.net.Sha256;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "token", description = "Manages named tokens and their roles.")
final class TokenCommand {
    private static final String PATH = "/v1/tokens";

    @Command(name = "create", description = "Makes a token and prints its secret, which cannot be shown again.")
    int create(
            @Parameters(paramLabel = "NAME", description = "Its name in the records of runs.") String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "reader|analyst|submitter|operator",
                            description = "What it may do.")
                    String role,
            @Option(names = "--project", paramLabel = "NAME", description = "The only project in which it acts.")
                    @Nullable
                    String project,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        String secret = Tokens.draw();
        Map<String, String> wish = new TreeMap<>(Map.of("role", role, "sha256", Sha256.of(secret)));
        wish.compute("project", (_, _) -> project);
        JsonNode created =
                cluster.with(ClusterOptions.PATIENCE, client -> client.post(PATH + "/" + Client.encode(name), wish));
        printer.print(((ObjectNode) created).put("token", secret), () -> secret);
        return Main.DONE;
    }

    @Command(name = "list", description = "Shows every named token, without its secret.")
    int list(@Mixin ClusterOptions cluster, @Mixin Printer printer) throws IOException {
        JsonNode listing = cluster.with(ClusterOptions.PATIENCE, client -> client.get(PATH))
                .orElseThrow(
                        () -> new ReckonException(ReckonException.Kind.USAGE, PATH + " is unknown to this cluster"));
        printer.print(
                listing,
                () -> listing.path("tokens").isEmpty()
                        ? "There is no named token."
                        : Shown.eachOnALine(listing.path("tokens")
                                .valueStream()
                                .map(TokenCommand::lineOf)
                                .toList()));
        return Main.DONE;
    }

    @Command(name = "revoke", description = "Ends a token at once. Its runs go on, and its name stays used.")
    int revoke(
            @Parameters(paramLabel = "NAME", description = "The token.") String name,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode revoked = cluster.with(
                ClusterOptions.PATIENCE, client -> client.post(PATH + "/" + Client.encode(name) + "/revoke", Map.of()));
        printer.print(revoked, () -> "The token " + name + " is revoked.");
        return Main.DONE;
    }

    private static String lineOf(JsonNode token) {
        return String.format(
                Locale.ROOT,
                "%-24s %-10s made %s%s%s",
                token.path("name").asString(),
                token.path("role").asString(),
                token.path("created").asString(),
                token.has("project")
                        ? ", in the project " + token.path("project").asString()
                        : "",
                token.path("revoked").asBoolean() ? ", revoked" : "");
    }
}
