package reckon.parquet;

/**
 * The JDK's Vector API, loaded when it is first wanted. A JVM that is started with an incubating module cannot use the
 * start-up cache and prints a warning, so the launcher only lets us call what the JDK's own tools load modules with.
 */
public final class VectorApi {
    private VectorApi() {}

    /** Returns whether it can be used. No class that names its types may be touched before. */
    public static boolean load() {
        // No start-up cache can be made from the record of a process that has loaded it.
        if (Boolean.getBoolean("reckon.recording")) {
            return false;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, "jdk.incubator.vector");
            return true;
        } catch (ReflectiveOperationException _) {
            return false;
        }
    }
}
