package reckon.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.plan.ReckonException;
import reckon.plan.index.IndexHistory.Waivers;
import tools.jackson.databind.JsonNode;

@Command(
        name = "run",
        description = "Runs a pipeline and publishes its tables. Ctrl-C only detaches.",
        sortOptions = false)
final class RunCommand implements Callable<Integer> {
    @Option(
            names = "--key",
            required = true,
            paramLabel = "K",
            description = "The run's name. Repeating it attaches to that run or returns its result.")
    String key;

    @Mixin
    PlanningOptions planning;

    @Option(
            names = "--deadline",
            paramLabel = "T",
            description =
                    "Fail unless committed by then: 90s, 15m, 06:00 or 2027-01-05T06:00Z. A time of day is the next one in --time-zone, or else in this machine's zone.")
    @Nullable
    String deadline;

    @Option(
            names = "--again",
            description =
                    "Number again in a series whose runs declare no unique index, or let a replacement drop keys.")
    boolean again;

    @Option(
            names = "--allow-duplicates",
            description = "Publish even if other runs have claimed keys of its unique indexes. That bills them twice.")
    boolean allowDuplicates;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Spec
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        Instant due = deadline == null ? null : announce(deadline);
        PipelineRequest request = planning.request(key, due, new Waivers(allowDuplicates, again));
        return cluster.with(ClusterOptions.PATIENCE, client -> {
            try {
                return conclude(follow(client, request));
            } catch (ReckonException e) {
                if (e.kind() != ReckonException.Kind.TRANSIENT) {
                    throw e;
                }
                return Main.report(Main.UNKNOWN, e.getMessage(), printer.json);
            }
        });
    }

    private int conclude(JsonNode run) {
        run.path("warnings").forEach(warning -> Printer.printError("warning: " + warning.asString()));
        if (run.has("error")) {
            Printer.printError("run " + key + " failed: " + run.path("error").asString());
            if (printer.json) {
                Printer.printJson(run);
            }
            // A night that is billed already may show as such only at its commit.
            return run.path("refused").asBoolean(false) ? Main.USAGE : Main.FAILED;
        }
        printer.print(run, () -> describe(run));
        return Main.DONE;
    }

    private Instant announce(String text) {
        boolean hasZone = command.commandLine().getParseResult().hasMatchedOption("--time-zone");
        ZonedDateTime now =
                ZonedDateTime.now(hasZone ? Deadline.zoneOf(planning.pipeline.timeZone) : ZoneId.systemDefault());
        Instant due = Deadline.parse(text, now);
        System.err.println(Deadline.describe(due, now));
        return due;
    }

    static JsonNode follow(Client client, PipelineRequest request) {
        AtomicBoolean admitted = new AtomicBoolean();
        try (ProgressDisplay progress = new ProgressDisplay()) {
            return client.run(request, progress, run -> {
                if (!admitted.getAndSet(true)) {
                    noteOtherDeadline(request, run).ifPresent(System.err::println);
                }
                progress.accept(run);
            });
        }
    }

    static Optional<String> noteOtherDeadline(PipelineRequest request, JsonNode run) {
        String asked = request.deadline();
        Optional<Instant> own = Optional.ofNullable(run.get("deadline")).map(text -> Instant.parse(text.asString()));
        return asked == null || own.equals(Optional.of(Instant.parse(asked).truncatedTo(ChronoUnit.MILLIS)))
                ? Optional.empty()
                : Optional.of(
                        "That deadline does not apply: the key's run was admitted earlier, with %s. To change it, cancel the run and submit it again."
                                .formatted(own.map(instant -> "the deadline " + instant)
                                        .orElse("none")));
    }

    static String describe(JsonNode run) {
        return String.format(
                Locale.ROOT,
                "Published %s in %.2f s: %,d rows from %,d files, %d tasks in %d attempts, consensus rounds: %d, series: %d.%s%n%s",
                run.path("key").asString(),
                run.path("seconds").asDouble(0),
                run.path("input_rows").asLong(0),
                run.path("input_files").asLong(0),
                run.path("tasks").asLong(0),
                run.path("attempts").asLong(0),
                run.path("rounds").asLong(0),
                run.path("series").size(),
                coverage(run),
                run.path("output").asString());
    }

    /** A repeated key returns the old result, whatever has been published since. */
    private static String coverage(JsonNode run) {
        if (run.has("replaced_by")) {
            return "\nIt has since been replaced by " + run.path("replaced_by").asString() + ".";
        }
        List<String> keys =
                run.path("covers").valueStream().map(JsonNode::asString).toList();
        return keys.isEmpty()
                ? ""
                : "\nIt covers " + String.join(", ", keys) + ". Use a new key to take in other runs.";
    }
}
