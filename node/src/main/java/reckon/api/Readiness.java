package reckon.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much of a pipeline's input is prepared, as one pass over it has found. The counts are of the sources that can be.
 *
 * @param project null or empty outside any project
 * @param file the pipeline's name
 * @param listed when the pass began, in ISO 8601
 * @param newFiles those of the prepared ones that this pass has stored
 * @param pendingFiles those that it had no time or no idle worker for
 * @param arrivingFiles those that were still changing
 * @param largeFiles those whose rows would save too little
 * @param filesWithoutRoom those that are left to the run, since the others fill the bound on stored work
 * @param bytes the size of all files
 * @param preparedBytes the size of the prepared ones
 * @param storedBytes what their rows take
 * @param fetchedBytes what this pass has read of the input
 * @param problems the first things that may fail the night
 * @param unreadable the first files that could not be opened, and so are not counted. One may be half written.
 * @param waitingFor why nothing could be prepared, if a source has no file yet or the pass is held
 * @param held whether it lacks workers or something else for which it is enough to ask again
 */
public record Readiness(
        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        String project,

        String file,
        String input,
        String listed,
        double seconds,
        int files,
        int preparedFiles,
        int newFiles,
        int pendingFiles,
        int arrivingFiles,
        int largeFiles,
        int filesWithoutRoom,
        int failedFiles,
        int unreadableFiles,
        long bytes,
        long preparedBytes,
        long storedBytes,
        long fetchedBytes,
        List<Source> sources,
        List<Problem> problems,
        List<Problem> unreadable,
        @Nullable String waitingFor,
        boolean held) {
    /** @param whyNot null if its files can be prepared */
    public record Source(
            String source,
            int files,
            int preparedFiles,
            @Nullable String whyNot) {}

    /** @param path empty if it is not that of one file */
    public record Problem(String path, String error) {}
}
