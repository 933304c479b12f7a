package reckon.ledger;

import reckon.plan.TokenRole;

/**
 * A named token, without its secret. It is a stored format. A revoked one stays, so that a name in a run's record means
 * one token for good.
 */
public record Token(String name, TokenRole role, String sha256, long createdAtMillis, boolean revoked) {
    /** Under this id the warehouse records its revocation, as it does the failure of a run. */
    public String recordId() {
        return "token-" + name + "-" + createdAtMillis;
    }

    Token asRevoked() {
        return new Token(name, role, sha256, createdAtMillis, true);
    }
}
