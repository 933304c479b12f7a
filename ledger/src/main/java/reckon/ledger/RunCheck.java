package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import reckon.plan.index.Claims;

/**
 * What the workers found when they last read every byte of a published run. It is a stored format.
 *
 * @param damage what is wrong with its tables, or empty
 * @param lostClaims likewise of its claims
 * @param lostFolder the folder of those claims; null if none are lost, and up to stored format 8
 */
public record RunCheck(
        String runId,
        long atMillis,
        String damage,
        String lostClaims,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String lostFolder) {
    /** Without a folder on record it may be any of the run's, until the next check. */
    public boolean foundLost(Claims claims) {
        return !lostClaims.isEmpty()
                && claims.folder() != null
                && (lostFolder == null || lostFolder.equals(claims.folder()));
    }

    public boolean isSound() {
        return damage.isEmpty() && lostClaims.isEmpty();
    }
}
