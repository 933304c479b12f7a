package reckon.warehouse;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;

/**
 * The runs that a ledger has failed or cancelled, so that one with an older log does not go on with them. Each has a
 * record of which only the name counts. Its methods block.
 */
public record Failures(Records records) {
    private static final String PREFIX = "failed-";

    public void add(String runId) {
        records.add(PREFIX + runId, new byte[] {'\n'});
    }

    public Set<String> runIds() {
        return records.names(PREFIX).stream()
                .map(name -> name.substring(PREFIX.length()))
                .collect(toUnmodifiableSet());
    }
}
