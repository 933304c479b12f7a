package reckon.api;

import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.TokenRole;

/**
 * Who has sent a request, by the name of its token.
 *
 * @param project the only one in which it acts, or {@link Project#NONE} if it acts everywhere
 */
public record Caller(String name, TokenRole role, String project) {
    /** The holder of the token in the cluster's credentials. It needs no ledger, so it can repair one. */
    public static final Caller CLUSTER = new Caller("cluster", TokenRole.OPERATOR, Project.NONE);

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

    public boolean isConfined() {
        return !project.isEmpty();
    }

    /** @param fullName a key, a pattern of keys, or the name of a series or an index */
    public boolean sees(String fullName) {
        return fullName.startsWith(Project.prefixOf(project));
    }

    /** The refusal is the same whether or not such a thing exists. */
    public void requireOwn(String fullName) {
        if (!sees(fullName)) {
            throw refusal("'%s' does not begin with %s".formatted(fullName, Project.prefixOf(project)));
        }
    }

    public ForbiddenException refusal(String cause) {
        return new ForbiddenException(
                "The token '%s' acts only in the project %s, and %s".formatted(name, project, cause));
    }
}
