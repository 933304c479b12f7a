package reckon.cli;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** As {@link UsualRun}, for {@code status}, {@code output}, {@code show}, {@code diff} and {@code token}, whose answers take a tenth of the library's start. */
final class UsualQuestion {
    private static final List<String> WITH_A_VALUE = List.of("--cluster", "--credentials", "--role");

    private UsualQuestion() {}

    /** @param arguments from the command's name on */
    static Optional<Callable<Integer>> parse(List<String> arguments) {
        List<String> words = new ArrayList<>();
        Map<String, String> values = new HashMap<>();
        Printer printer = new Printer();
        Deque<String> rest = new ArrayDeque<>(arguments);
        while (!rest.isEmpty()) {
            String word = rest.remove();
            if (UsualRun.isPlain(word)) {
                words.add(word);
            } else if (word.equals("--json") && !printer.json) {
                printer.json = true;
            } else if (!WITH_A_VALUE.contains(word)
                    || rest.isEmpty()
                    || !UsualRun.isPlain(rest.element())
                    || values.put(word, rest.remove()) != null) {
                return Optional.empty();
            }
        }
        ClusterOptions cluster = new ClusterOptions();
        cluster.cluster = values.getOrDefault("--cluster", cluster.cluster);
        cluster.credentials = values.getOrDefault("--credentials", cluster.credentials);
        if (words.equals(List.of("status")) && arguments.getFirst().equals("status") && !values.containsKey("--role")) {
            StatusCommand status = new StatusCommand();
            status.cluster = cluster;
            status.printer = printer;
            return Optional.of(status);
        }
        return words.size() < 2 || !words.subList(0, 2).equals(arguments.subList(0, 2))
                ? Optional.empty()
                : commandOf(words, values.get("--role"), cluster, printer);
    }

    private static Optional<Callable<Integer>> commandOf(
            List<String> words, @Nullable String role, ClusterOptions cluster, Printer printer) {
        List<String> name = words.subList(0, words.size() - 1);
        if (role != null) {
            return name.equals(List.of("token", "create"))
                    ? Optional.of(() -> new TokenCommand().create(words.getLast(), role, null, cluster, printer))
                    : Optional.empty();
        }
        if (name.equals(List.of("token", "revoke"))) {
            return Optional.of(() -> new TokenCommand().revoke(words.getLast(), cluster, printer));
        }
        if (name.equals(List.of("show"))) {
            ShowCommand show = new ShowCommand();
            show.key = words.getLast();
            show.cluster = cluster;
            show.printer = printer;
            return Optional.of(show);
        }
        if (name.equals(List.of("output"))) {
            OutputCommand output = new OutputCommand();
            output.key = words.getLast();
            output.cluster = cluster;
            output.printer = printer;
            return Optional.of(output);
        }
        if (name.getFirst().equals("diff") && name.size() <= 2) {
            DiffCommand diff = new DiffCommand();
            diff.keys.addAll(words.subList(1, words.size()));
            diff.cluster = cluster;
            diff.printer = printer;
            return Optional.of(diff);
        }
        return Optional.empty();
    }
}
