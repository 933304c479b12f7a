package reckon.cli;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reads the usual forms of {@code reckon run}, since the options' library takes longer to start than a small run to be
 * admitted. Any other option, any doubtful value and every mistake are left to that library.
 */
final class UsualRun {
    private UsualRun() {}

    /** @param arguments those after {@code run} */
    static Optional<RunCommand> parse(List<String> arguments) {
        RunCommand run = new RunCommand();
        Deque<String> rest = new ArrayDeque<>(arguments);
        Set<String> seen = new HashSet<>();
        while (!rest.isEmpty()) {
            String word = rest.remove();
            int equals = word.indexOf('=');
            String name = !word.startsWith("-") ? "" : equals < 0 ? word : word.substring(0, equals);
            if (!seen.add(name) && !name.equals("--set") && !name.equals("--mount")) {
                return Optional.empty();
            }
            if (!takeSwitch(run, word)) {
                String value = name.isEmpty() ? word : equals < 0 ? rest.poll() : word.substring(equals + 1);
                if (value == null || !isPlain(value) || !take(run, name, value)) {
                    return Optional.empty();
                }
            }
        }
        return seen.containsAll(List.of("", run.dryRun ? "--dry-run" : "--key", "--input"))
                ? Optional.of(run)
                : Optional.empty();
    }

    static boolean isPlain(String value) {
        return !value.isEmpty() && !value.startsWith("-") && value.indexOf('"') < 0 && value.indexOf('\\') < 0;
    }

    private static boolean takeSwitch(RunCommand run, String word) {
        switch (word) {
            case "--json" -> run.printer.json = true;
            case "--dry-run" -> run.dryRun = true;
            case "--again" -> run.again = true;
            case "--allow-duplicates" -> run.allowDuplicates = true;
            case "--input-on-workers" -> run.planning.inputOnWorkers = true;
            default -> {
                return false;
            }
        }
        return true;
    }

    private static boolean take(RunCommand run, String name, String value) {
        int equals = value.indexOf('=');
        switch (name) {
            case "" -> run.planning.pipeline.file = Path.of(value);
            case "--key" -> run.key = value;
            case "--input" -> run.planning.pipeline.input = value;
            case "--mount" -> run.planning.pipeline.mounts.add(value);
            case "--exclude" -> run.planning.pipeline.excluded.add(value);
            case "--time-zone" -> run.planning.pipeline.timeZone = value;
            case "--deadline" -> run.deadline = value;
            case "--cluster" -> run.cluster.cluster = value;
            case "--credentials" -> run.cluster.credentials = value;
            case "--priority" -> run.priority = value;
            case "--plan" -> run.planning.plan = value;
            case "--replaces" -> run.planning.replaces = value;
            case "--expect" -> run.planning.expect = Path.of(value);
            case "--expect-files" -> {
                if (!value.matches("[1-9][0-9]{0,8}")) {
                    return false;
                }
                run.planning.expectFiles = Integer.valueOf(value);
            }
            case "--set" -> {
                if (equals <= 0) {
                    return false;
                }
                run.planning.pipeline.variables.put(value.substring(0, equals), value.substring(equals + 1));
            }
            default -> {
                return false;
            }
        }
        return true;
    }
}
