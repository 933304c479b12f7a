package reckon.plan;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Two runs are compared by a trial, which reads them by their ids. No other pipeline can read a trial's tables. */
public final class Comparisons {
    /** Begins the key of such a trial. */
    public static final String KEY_PREFIX = "diff-";

    private static final Pattern PATH = Pattern.compile("\\.runs/([^/]+)/([0-9]{1,9})/\\*\\.parquet");

    /** @param position among the run's tables, sorted by name */
    public record Table(String runId, int position) {
        /** Under {@code published/}. */
        public String path() {
            return ".runs/" + runId + "/" + position + "/*.parquet";
        }
    }

    private Comparisons() {}

    public static Optional<Table> tableAt(String path) {
        return Optional.of(PATH.matcher(path))
                .filter(Matcher::matches)
                .map(found -> new Table(found.group(1), Integer.parseInt(found.group(2))));
    }

    public static Optional<Table> tableOf(SourceSpec spec) {
        return spec.published() && spec.globs().size() == 1
                ? tableAt(spec.globs().getFirst())
                : Optional.empty();
    }
}
