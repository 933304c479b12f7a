package reckon.input.store;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.Files;
import java.nio.file.Path;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;

/** The folder or address of a run's input. Every node takes {@code ..} out of it as text. */
public final class InputPlace {
    private InputPlace() {}

    /** Refuses a place by which Reckon would understand another folder than other programs do. */
    public static void check(String place) {
        if (place.isEmpty()) {
            throw new ReckonException(USAGE, "the input is empty; the current folder is written as .");
        }
        if (S3Address.matches(place)) {
            return;
        }
        Path whole = Path.of(place).toAbsolutePath();
        Path soFar = whole.getRoot();
        for (Path name : whole) {
            if (name.toString().equals("..") && Files.isSymbolicLink(soFar)) {
                throw new ReckonException(
                        USAGE,
                        "the input has .. after the link " + soFar
                                + "; name the folder without that, as realpath does");
            }
            soFar = soFar.resolve(name).normalize();
        }
    }
}
