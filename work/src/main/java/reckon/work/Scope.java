package reckon.work;

/**
 * What is part of every name.
 *
 * @param project empty outside of any
 * @param build tells this program, its libraries and its JDK from all others
 */
public record Scope(String project, String build, String timeZone) {
    /** For this process's build. */
    public static Scope of(String project, String timeZone) {
        return new Scope(project, Build.ID, timeZone);
    }
}
