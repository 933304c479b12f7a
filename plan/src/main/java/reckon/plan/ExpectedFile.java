package reckon.plan;

import org.jspecify.annotations.Nullable;

/**
 * One line of a run's {@code --expect} list.
 *
 * @param path relative to the run's input
 * @param bytes null if any size will do
 */
public record ExpectedFile(String path, @Nullable Long bytes) {
    public ExpectedFile {
        if (path == null) {
            throw new ReckonException(ReckonException.Kind.USAGE, "each expected file needs a `path`");
        }
    }
}
