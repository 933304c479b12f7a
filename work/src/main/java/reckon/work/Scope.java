package reckon.work;

import org.jspecify.annotations.Nullable;

/**
 * What is part of every name.
 *
 * @param project empty outside of any
 * @param build tells the leader's program and libraries from all others
 */
public record Scope(String project, String build, String timeZone) {
    private static volatile @Nullable String leadersBuild;

    public static Scope of(String project, String timeZone) {
        return new Scope(project, clustersBuild(), timeZone);
    }

    /** This process's own, until it follows a leader. */
    public static String clustersBuild() {
        String leaders = leadersBuild;
        return leaders == null ? Build.ID : leaders;
    }

    /** For a worker, whose names the leader must find. It has the leader's release, but perhaps another class path. */
    public static void follow(String build) {
        leadersBuild = build;
    }
}
