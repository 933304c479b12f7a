package reckon.plan;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The checkout or unpacked archive that this process was started from. */
public final class Installation {
    private Installation() {}

    public static Path home() {
        return Path.of(Objects.requireNonNull(System.getProperty("reckon.home"), "start Reckon with bin/reckon"));
    }

    /**
     * Another process of this build.
     *
     * @param wrapper a command that is given the launcher and the arguments to run, or nothing
     */
    public static ProcessBuilder reckon(List<String> wrapper, List<String> arguments) {
        List<String> command = new ArrayList<>(wrapper);
        command.add(home().resolve("bin/reckon").toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("RECKON_NO_BUILD", "1");
        return builder;
    }
}
