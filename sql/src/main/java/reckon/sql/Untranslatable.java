package reckon.sql;

/** Valid SQL that no operators of ours express. Its message names the construct, as in "a recursive CTE". */
final class Untranslatable extends RuntimeException {
    private static final long serialVersionUID = 1;

    Untranslatable(String construct) {
        super(construct);
    }

    String construct() {
        return String.valueOf(getMessage());
    }
}
