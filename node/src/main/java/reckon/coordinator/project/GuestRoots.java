package reckon.coordinator.project;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.input.Lasting;
import reckon.input.site.InputRoots;
import reckon.net.Credentials;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.TokenRole;

/**
 * The nodes of a local cluster read whatever their user can. These are the places that this user shares with analysts and
 * submitters outside the projects. Other clusters have no such list, since their nodes' own roots were chosen.
 */
public record GuestRoots(Credentials credentials) {
    /** @param roots absolute folders and {@code s3://} prefixes, in place of those before */
    public void share(List<String> roots) throws IOException {
        Path draft = Files.createTempFile(credentials.folder(), ".", ".new");
        Lasting.putInPlace(Files.write(draft, Json.TEXT.writeValueAsBytes(roots)), file());
    }

    public void closeUnlessShared() throws IOException {
        if (Files.notExists(file())) {
            share(List.of());
        }
    }

    /** Returns the request, unless it would read beyond them. */
    public PipelineRequest pass(PipelineRequest request, Caller caller) {
        if (caller.isConfined() || caller.role().includes(TokenRole.OPERATOR) || Files.notExists(file())) {
            return request;
        }
        List<String> roots = List.of(Json.TEXT.readValue(file(), String[].class));
        for (String place :
                Lists.join(List.of(request.input()), request.mounts().values())) {
            if (!List.of("", PipelineRequest.NO_INPUT).contains(place) && !InputRoots.isUnder(place, roots)) {
                caller.require(
                        TokenRole.OPERATOR,
                        "This local cluster shares only %s with its tokens, and its owner changes that with `reckon cluster start --dir DIR --input-root PLACE`. To read %s"
                                .formatted(roots, place));
            }
        }
        return request;
    }

    private Path file() {
        return credentials.folder().resolve("input-roots.json");
    }
}
