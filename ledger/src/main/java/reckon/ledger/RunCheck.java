package reckon.ledger;

/**
 * What the workers found when they last read every byte of a published run. It is a stored format.
 *
 * @param damage what is wrong with its tables, or empty
 * @param lostClaims likewise of its claims
 */
public record RunCheck(String runId, long atMillis, String damage, String lostClaims) {
    public boolean isSound() {
        return damage.isEmpty() && lostClaims.isEmpty();
    }
}
