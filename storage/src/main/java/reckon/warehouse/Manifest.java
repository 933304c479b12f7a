package reckon.warehouse;

import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Json;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;

/**
 * The stored description of a published run. The files come last, so that listing the receipts need not read them.
 *
 * @param files in a folder, relative to the run's; on an object store, whole addresses
 */
record Manifest(int format, Receipt receipt, List<OutputFile> files) {
    static final String FILE_NAME = "_run.json";
    private static final StoredFormat FORMAT = new StoredFormat(4, 1);

    Manifest(Receipt receipt, List<OutputFile> files) {
        this(FORMAT.version(), receipt, files);
    }

    /** What keeps the place of a run that is retired or void. A reader who takes it for a manifest finds no files. */
    static Manifest marker(Receipt ended) {
        return new Manifest(ended, List.of());
    }

    boolean isMarker() {
        return receipt.retention() == Retention.RETIRED || receipt.retention() == Retention.VOID;
    }

    boolean isOf(Receipt run) {
        return receipt.runId().equals(run.runId());
    }

    /** A void run keeps its key, even if its marker is all that the loss of a ledger has left of it. */
    boolean bars(Receipt run) {
        return isOf(run)
                ? isMarker()
                : receipt.retention() == Retention.VOID && receipt.key().equals(run.key());
    }

    byte[] bytes() {
        return Json.TEXT.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    }

    static Manifest read(InputStream in, String location, boolean withFiles) throws IOException {
        try (JsonParser parser = Json.TEXT.createParser(in)) {
            parser.nextToken();
            FORMAT.check(field(parser, "format", Integer.class, location), location);
            Receipt receipt = field(parser, "receipt", Receipt.class, location);
            if (Stream.of(receipt.runId(), receipt.key(), receipt.drawn(), receipt.seriesEnds())
                    .anyMatch(Objects::isNull)) {
                throw damaged(location, "its receipt is not complete");
            }
            return new Manifest(
                    receipt, withFiles ? List.of(field(parser, "files", OutputFile[].class, location)) : List.of());
        } catch (JacksonException e) {
            throw damaged(location, e);
        }
    }

    /** A stream that broke says nothing about the file. */
    static ReckonException damaged(String location, JacksonException failure) throws IOException {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException broken && !(cause instanceof CharConversionException)) {
                throw broken;
            }
        }
        return damaged(location, failure.getOriginalMessage());
    }

    private static ReckonException damaged(String location, String how) {
        return new ReckonException(ReckonException.Kind.DATA, location + " is damaged: " + how);
    }

    static <T> T field(JsonParser parser, String name, Class<T> type, String location) {
        if (!name.equals(parser.nextName())) {
            throw damaged(location, "it lacks '" + name + "'");
        }
        parser.nextToken();
        T value = Json.TEXT
                .readerFor(type)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(parser);
        return Optional.ofNullable(value).orElseThrow(() -> damaged(location, "it lacks '" + name + "'"));
    }

    /** A run may have been moved or copied to another key's place, and some file systems ignore case. */
    void checkHasKey(String key, String location) {
        if (receipt.retention() == Retention.VOID) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "Run '%s' is void, and %s keeps its place. Submit the night under a new key."
                            .formatted(receipt.key(), location));
        }
        if (!receipt.key().equals(key)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s holds the run of key '%s'. Move it away, or use another key."
                            .formatted(location, receipt.key()));
        }
    }

    /** Publishing twice is harmless, but a key never takes a second run. */
    void checkIsOf(Receipt wanted, String location) {
        if (!receipt.runId().equals(wanted.runId())) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "%s holds run %s of key '%s', so run %s cannot be published there. Move it away."
                            .formatted(location, receipt.runId(), receipt.key(), wanted.runId()));
        }
        if (isMarker()) {
            throw new ReckonException(ReckonException.Kind.DATA, location + " marks its run as given up");
        }
    }

    static ReckonException inTheWayOfAMarker(String location) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                location + " is not this run's, and lies where its marker must. Move it away.");
    }
}
