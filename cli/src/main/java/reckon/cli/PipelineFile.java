package reckon.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.input.store.InputPlace;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;

/** A pipeline, its input and its variables. */
final class PipelineFile {
    @Parameters(paramLabel = "FILE", description = "The pipeline: one SQL file.")
    Path file;

    @Option(
            names = "--input",
            required = true,
            paramLabel = "DIR",
            description =
                    "The folder that the pipeline's paths are relative to. Except for reference, it can be an address on S3.")
    String input;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "The text of getvariable('NAME').")
    Map<String, String> variables = new TreeMap<>();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of TIMESTAMPTZ arithmetic. Default: UTC.")
    String timeZone = "UTC";

    String sql() {
        return textOf(file);
    }

    static String textOf(Path file) {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new ReckonException(ReckonException.Kind.USAGE, file + " is not UTF-8 text", e);
        } catch (IOException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "cannot read " + file + (Files.exists(file) ? ": " + e.getMessage() : ": no such file"),
                    e);
        }
    }

    String absoluteInput() {
        InputPlace.check(input);
        return absolute(input);
    }

    static String absolute(String place) {
        return S3Address.matches(place)
                ? place
                : Path.of(place).toAbsolutePath().normalize().toString();
    }
}
