package reckon.api;

import reckon.plan.Priority;
import reckon.plan.TokenRole;

/** Who has sent a request, by the name of its token. */
public record Caller(String name, TokenRole role) {
    /** The holder of the token in the cluster's credentials. It needs no ledger, so it can repair one. */
    public static final Caller CLUSTER = new Caller("cluster", TokenRole.OPERATOR);

    /** @param what the subject of the refusal's sentence */
    public void require(TokenRole needed, String what) {
        if (!role.includes(needed)) {
            throw new ForbiddenException("%s needs the role %s, and the token '%s' has the role %s"
                    .formatted(what, needed.text(), name, role.text()));
        }
    }

    /** A higher run cancels the tasks of lower ones, and no analyst's may do that to a night. */
    public void requireRightTo(Priority priority) {
        if (priority.isAbove(Priority.NORMAL)) {
            require(TokenRole.SUBMITTER, "The priority " + priority.text());
        }
    }
}
