package reckon.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.input.store.InputPlace;
import reckon.plan.Mounts;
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

    @Option(
            names = "--mount",
            paramLabel = "NAME=PLACE",
            description =
                    "Read the paths that begin with NAME/ from that folder or address on S3, and not from --input.")
    List<String> mounts = new ArrayList<>();

    @Option(
            names = "--exclude",
            paramLabel = "GLOB",
            description = "Leave out the input files that match, as if they were not there.")
    List<String> excluded = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "The text of getvariable('NAME').")
    Map<String, String> variables = new TreeMap<>();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of TIMESTAMPTZ arithmetic. Default: UTC.")
    @Nullable
    String timeZone;

    String zone() {
        return Objects.requireNonNullElse(timeZone, "UTC");
    }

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
        return checkedPlace(input);
    }

    static String checkedPlace(String place) {
        InputPlace.check(place);
        return absolute(place);
    }

    static SortedMap<String, String> placesOf(List<String> mounts) {
        SortedMap<String, String> places = new TreeMap<>();
        for (String mount : mounts) {
            String[] parts = mount.split("=", 2);
            if (parts.length < 2 || parts[1].isEmpty()) {
                throw new ReckonException(ReckonException.Kind.USAGE, "--mount takes NAME=PLACE, not '" + mount + "'");
            }
            InputPlace.check(parts[1]);
            Mounts.check(parts[0], absolute(parts[1]));
            if (places.put(parts[0], absolute(parts[1])) != null) {
                throw new ReckonException(ReckonException.Kind.USAGE, "'" + parts[0] + "' is mounted twice");
            }
        }
        return places;
    }

    static String absolute(String place) {
        return S3Address.matches(place)
                ? place
                : Path.of(place).toAbsolutePath().normalize().toString();
    }
}
