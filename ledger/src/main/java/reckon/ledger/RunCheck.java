package reckon.ledger;

/**
 * What the workers found when they last read every byte of a published run. It is a stored format.
 *
 * @param versions a hash of the versions that its files had then
 * @param damage what is wrong with its tables, or empty
 * @param lostClaims likewise of its claims
 */
public record RunCheck(String runId, long atMillis, String versions, String damage, String lostClaims) {
    public boolean isSound() {
        return damage.isEmpty() && lostClaims.isEmpty();
    }
}
