package reckon.ledger;

import java.util.Arrays;
import java.util.List;

/**
 * One value to agree on. Once accepted, it never changes within that execution of its run.
 *
 * @param choice opaque bytes that name the chosen attempts; empty when every attempt gives the same
 * @param restsOn names of what it was computed from: anything that a round may report as lost, or other items
 */
public record Item(String name, long digest, byte[] choice, List<String> restsOn) {
    boolean hasValueOf(Item other) {
        return digest == other.digest && Arrays.equals(choice, other.choice);
    }
}
