package reckon.sql;

import reckon.plan.ReckonException;

/** Why a pipeline cannot run. Whoever knows the file turns it into the user's error. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int line;

    /** At the first line of the statement that is being read. */
    public Refusal(String cause) {
        this(0, cause);
    }

    public Refusal(int line, String cause) {
        super(cause);
        this.line = line;
    }

    public ReckonException in(String fileName, int statementLine) {
        return new ReckonException(
                ReckonException.Kind.USAGE, fileName + ":" + (line > 0 ? line : statementLine) + ": " + getMessage());
    }
}
