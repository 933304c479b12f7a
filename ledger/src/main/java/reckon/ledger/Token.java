package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import reckon.plan.Project;
import reckon.plan.TokenRole;

/**
 * A named token, without its secret. It is a stored format. A revoked one stays, so that a name in a run's record means
 * one token for good.
 *
 * @param project the only one in which it acts, or {@link Project#NONE}
 */
public record Token(
        String name,
        TokenRole role,
        String sha256,
        long createdAtMillis,
        boolean revoked,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String project) {
    public Token {
        project = Objects.requireNonNullElse(project, Project.NONE);
    }

    /** One that acts everywhere. */
    public Token(String name, TokenRole role, String sha256, long createdAtMillis, boolean revoked) {
        this(name, role, sha256, createdAtMillis, revoked, Project.NONE);
    }

    /** Under this id the warehouse records its revocation, as it does the failure of a run. */
    public String recordId() {
        return "token-" + name + "-" + createdAtMillis;
    }

    Token asRevoked() {
        return new Token(name, role, sha256, createdAtMillis, true, project);
    }
}
