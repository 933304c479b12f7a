package reckon.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import reckon.plan.Plural;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.IndexHistory.Waivers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "run",
        description = "Runs a pipeline and publishes its tables. Ctrl-C only detaches.",
        sortOptions = false)
final class RunCommand implements Callable<Integer> {
    @Option(
            names = "--key",
            paramLabel = "K",
            description =
                    "The run's name. Repeating it attaches to that run or returns its result. Only --dry-run needs none.")
    @Nullable
    String key;

    @Mixin
    PlanningOptions planning = new PlanningOptions();

    @Option(
            names = "--deadline",
            paramLabel = "T",
            description =
                    "Fail unless committed by then: 90s, 15m, 06:00 or 2027-01-05T06:00Z. A time of day is the next one in --time-zone, or else in this machine's zone.")
    @Nullable
    String deadline;

    @Option(
            names = "--dry-run",
            description =
                    "Run and check everything, and publish nothing. Every series counts from 0, and the output expires.")
    boolean dryRun;

    @Option(
            names = "--priority",
            paramLabel = "P",
            description = "low, normal (the default) or high. Higher runs get slots and the turn to number first.")
    String priority = Priority.NORMAL.text();

    @Option(
            names = "--again",
            description =
                    "Number again in a series whose runs declare no unique index, replace a retired night, or let a replacement keep none of the old keys.")
    boolean again;

    @Option(
            names = "--drop-keys",
            description = "Let a replacement drop keys that later runs may have left out as billed.")
    boolean dropKeys;

    @Option(
            names = "--allow-stale",
            description =
                    "Read tables that were computed from a run which has since been replaced, and clear them for all readers.")
    boolean allowStale;

    @Option(
            names = "--allow-duplicates",
            description = "Publish even if other runs have claimed keys of its unique indexes. That bills them twice.")
    boolean allowDuplicates;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    Printer printer = new Printer();

    @Override
    public Integer call() throws IOException {
        if (key == null && !dryRun) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "Missing required option: '--key=K'. Only --dry-run needs none.");
        }
        Instant due = deadline == null ? null : announce(deadline);
        PipelineRequest request = planning.request(
                key, due, new Waivers(allowDuplicates, again, dropKeys, allowStale), dryRun, Priority.parse(priority));
        return cluster.with(ClusterOptions.PATIENCE, client -> {
            try {
                return conclude(
                        dryRun
                                ? withTablesOfTrial(client, follow(client, request))
                                : Witness.watch(cluster, client, request, lineage -> follow(client, request, lineage)));
            } catch (ReckonException e) {
                if (String.valueOf(e.getMessage()).contains(AdoptAdvice.COMMAND)) {
                    throw new ReckonException(e.kind(), pastable(String.valueOf(e.getMessage())), e);
                }
                if (e.kind() != ReckonException.Kind.TRANSIENT) {
                    throw e;
                }
                return Main.report(Main.UNKNOWN, e.getMessage(), printer.json);
            }
        });
    }

    /** Only its record has their rows, and warns if there are none. */
    private static JsonNode withTablesOfTrial(Client client, JsonNode run) {
        if (run instanceof ObjectNode trial && run.path("state").asString().equals("tried")) {
            try {
                client.poll(Client.runPath(run.path("key").asString()) + "/record")
                        .ifPresent(record -> trial.setAll(((ObjectNode) record).retain("tables", "warnings")));
            } catch (ReckonException | NoMajorityException e) {
                trial.withArrayProperty("warnings").add("Its tables could not be listed: " + e.getMessage());
            }
        }
        return run;
    }

    private String pastable(String message) {
        return AdoptAdvice.filledIn(message, planning.pipeline.file.toString(), cluster.words());
    }

    private int conclude(JsonNode run) {
        if (run instanceof ObjectNode failed && run.has("error")) {
            failed.put("error", pastable(run.path("error").asString()));
        }
        run.path("warnings").forEach(warning -> Printer.printError("warning: " + warning.asString()));
        if (run.has("error")) {
            Printer.printError((dryRun ? "the trial" : "run " + key) + " failed: "
                    + run.path("error").asString());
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
        String zone = planning.pipeline.timeZone;
        ZonedDateTime now = ZonedDateTime.now(zone != null ? Deadline.zoneOf(zone) : ZoneId.systemDefault());
        Instant due = Deadline.parse(text, now);
        System.err.println(Deadline.describe(due, now));
        return due;
    }

    static JsonNode follow(Client client, PipelineRequest request) {
        return follow(client, request, null);
    }

    private static JsonNode follow(Client client, PipelineRequest request, @Nullable String comparedWith) {
        AtomicBoolean admitted = new AtomicBoolean();
        try (ProgressDisplay progress = new ProgressDisplay()) {
            return client.run(request, comparedWith, progress, run -> {
                if (!admitted.getAndSet(true)) {
                    noteOtherDeadline(request, run).ifPresent(System.err::println);
                    noteOtherPriority(request, run).ifPresent(System.err::println);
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

    private static Optional<String> noteOtherPriority(PipelineRequest request, JsonNode run) {
        return Optional.of(run.path("priority").asString(request.priority()))
                .filter(own -> !own.equals(request.priority()))
                .map(
                        "The key's run was admitted earlier, and keeps its %s priority. To change it, cancel the run and submit it again."
                                ::formatted);
    }

    static String describe(JsonNode run) {
        return String.format(
                Locale.ROOT,
                "%s %s in %.2f s: %s, %s read, %s in %s, consensus rounds: %d, series: %d.%s%n%s",
                run.path("trial").asBoolean(false) ? "Tried, with numbers that are not real," : "Published",
                run.path("key").asString(),
                run.path("seconds").asDouble(0),
                Plural.of(run.path("input_files").asLong(0), "input file"),
                Plural.of(run.path("input_rows").asLong(0), "row"),
                Plural.of(run.path("tasks").asLong(0), "task"),
                Plural.of(run.path("attempts").asLong(0), "attempt"),
                run.path("rounds").asLong(0),
                run.path("series").size(),
                run.has("expires")
                        ? rowsOf(run) + "\nIts output is kept until "
                                + run.path("expires").asString() + "."
                        : coverage(run) + staleness(run),
                run.path("output").asString());
    }

    private static String rowsOf(JsonNode trial) {
        return trial.path("tables")
                .propertyStream()
                .map(table -> "\n  " + Shown.line(table.getKey()) + ": "
                        + Plural.of(table.getValue().asLong(), "row"))
                .collect(Collectors.joining());
    }

    private static String staleness(JsonNode run) {
        return listed("\nThese of its tables are stale: %s.", run.path("stale"))
                + listed(
                        "\nThese runs have tables that are stale now, and `reckon status` says which: %s.",
                        run.path("made_stale"));
    }

    static String listed(String sentence, JsonNode names) {
        return names.isEmpty()
                ? ""
                : sentence.formatted(names.valueStream().map(JsonNode::asString).collect(Collectors.joining(", ")));
    }

    /** A repeated key returns the old result, whatever has been published since. */
    private static String coverage(JsonNode run) {
        if (run.has("replaced_by")) {
            return "\nIt has since been replaced by " + run.path("replaced_by").asString() + ".";
        }
        return listed("\nIt covers %s. Use a new key to take in other runs.", run.path("covers"));
    }
}
