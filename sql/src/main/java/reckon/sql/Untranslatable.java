package reckon.sql;

/** Valid SQL that no operators of ours express. Its message names the construct, as in "a recursive CTE". */
public final class Untranslatable extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Untranslatable(String construct) {
        super(construct);
    }

    public String construct() {
        return String.valueOf(getMessage());
    }
}
