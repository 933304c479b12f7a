package reckon.transfer.place;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;

/**
 * What a place holds, as its {@link #RECORD} says. Fields may be added, but never renamed.
 *
 * @param attempt the one that wrote the files
 * @param request what was asked for, which a repeat must ask for too
 * @param tables the rows of each
 */
public record Contents(
        String attempt, SortedMap<String, String> request, SortedMap<String, Long> tables, List<File> files) {
    static final String RECORD = "_record.json";

    /** It comes last, and so marks the place as whole. */
    public static final String LIST = "SHA256SUMS";

    /** @param path within the place */
    public record File(String path, long bytes, String sha256) {}

    /** As sha256sum writes it. */
    public String list() {
        return files.stream()
                .map(file -> file.sha256() + "  " + file.path() + "\n")
                .collect(Collectors.joining());
    }

    byte[] listBytes() {
        return list().getBytes(UTF_8);
    }

    byte[] bytes() {
        return Json.TEXT.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    }

    static Contents read(byte[] bytes, Object location) {
        try {
            return Json.TEXT.readValue(bytes, Contents.class);
        } catch (JacksonException e) {
            throw new ReckonException(ReckonException.Kind.DATA, location + " is damaged. Use another place.", e);
        }
    }
}
