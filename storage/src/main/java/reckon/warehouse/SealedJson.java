package reckon.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.CRC32C;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The form of manifests and logbook entries: a format, a head and a list of files. The head and the files are each followed
 * by a checksum, so that most readers can stop before the files.
 *
 * @param firstSealed the first format with checksums
 */
record SealedJson<H>(StoredFormat format, int firstSealed, String headName, Class<H> headType) {
    private static final String FILES = "files";
    private static final String CHECKSUM = "Checksum";

    record Contents<H>(H head, List<OutputFile> files, boolean isSealed) {}

    JsonNode of(H head, List<OutputFile> files) {
        ObjectNode whole = Json.TEXT.createObjectNode().put("format", format.version());
        seal(whole, headName, head);
        seal(whole, FILES, files);
        return whole;
    }

    Contents<H> read(InputStream in, String location, boolean withFiles) throws IOException {
        try (JsonParser parser = Json.TEXT.createParser(in)) {
            parser.nextToken();
            int found = field(parser, "format", location).intValue();
            format.check(found, location);
            H head = Json.TEXT.treeToValue(checked(parser, headName, found, location), headType);
            return new Contents<>(
                    head,
                    withFiles
                            ? List.of(
                                    Json.TEXT.treeToValue(checked(parser, FILES, found, location), OutputFile[].class))
                            : List.of(),
                    found >= firstSealed);
        } catch (JacksonException e) {
            throw damaged(location, e);
        }
    }

    static ReckonException damaged(String location, String how) {
        return new ReckonException(ReckonException.Kind.DATA, location + " is damaged: " + how);
    }

    /** A stream that broke says nothing about the file. */
    private static ReckonException damaged(String location, JacksonException failure) throws IOException {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException broken && !(cause instanceof CharConversionException)) {
                throw broken;
            }
        }
        return damaged(location, failure.getOriginalMessage());
    }

    /** The sum is taken of what a reader will parse. */
    private static void seal(ObjectNode whole, String name, Object value) {
        JsonNode parsed = Json.TEXT.readTree(Json.TEXT.writeValueAsBytes(value));
        whole.set(name, parsed);
        whole.put(name + CHECKSUM, checksumOf(parsed));
    }

    private JsonNode checked(JsonParser parser, String name, int found, String location) {
        JsonNode value = field(parser, name, location);
        if (found >= firstSealed && field(parser, name + CHECKSUM, location).longValue() != checksumOf(value)) {
            throw damaged(location, "the checksum of its " + name + " is wrong");
        }
        return value;
    }

    private static JsonNode field(JsonParser parser, String name, String location) {
        if (!name.equals(parser.nextName()) || parser.nextToken() == JsonToken.VALUE_NULL) {
            throw damaged(location, "it lacks '" + name + "'");
        }
        return Json.TEXT
                .readerFor(JsonNode.class)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(parser);
    }

    /** Of each token's text, so that neither spacing nor the way of escaping counts. */
    private static long checksumOf(JsonNode value) {
        CRC32C sum = new CRC32C();
        try (JsonParser tokens = Json.TEXT.treeAsTokens(value)) {
            while (tokens.nextToken() != null) {
                sum.update(tokens.getString().getBytes(UTF_8));
                sum.update(0);
            }
        }
        return sum.getValue();
    }
}
