package reckon.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import reckon.client.Client;
import reckon.client.ClusterView;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.plan.Comparisons;
import reckon.plan.Plural;
import reckon.plan.Trials;
import tools.jackson.databind.JsonNode;

@Command(name = "status", description = "Shows the nodes, the runs and the series.")
final class StatusCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int MOST_TROUBLES = 3;

    /** The trials that are shown only while they run, by the prefixes of their keys. */
    private static final Map<String, String> SIDE_RUNS = Map.of(
            Comparisons.KEY_PREFIX, "(a comparison) ", Trials.QUERY_PREFIX, "(a query) ", Trials.FINDINGS_PREFIX, "");

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        ClusterView reported = cluster.with(PATIENCE, ClusterView::of);
        ClusterView view =
                cluster.local().map(local -> withProcesses(reported, local)).orElse(reported);
        printer.print(view, () -> describe(view));
        return Main.DONE;
    }

    /** A local cluster also knows the nodes that do not answer, and learns of a death at once. */
    private static ClusterView withProcesses(ClusterView view, LocalCluster local) {
        List<NodeProcess> processes = local.nodes();
        List<String> coordinators = local.layout().coordinators();
        List<ClusterView.Node> nodes = new ArrayList<>();
        for (NodeProcess process : processes) {
            Optional<ClusterView.Node> known = view.node(process.id());
            boolean answers = known.map(ClusterView.Node::alive)
                    .orElse(!view.majority() && process.role().equals("worker"));
            nodes.add(new ClusterView.Node(
                    process.id(),
                    process.role(),
                    known.map(ClusterView.Node::address).orElse(null),
                    process.lastPid().orElse(null),
                    process.folder().toString(),
                    known.map(ClusterView.Node::leader).orElse(false),
                    answers && process.process().isPresent(),
                    known.map(ClusterView.Node::waitingFor).orElse(null),
                    known.map(ClusterView.Node::blocked).orElse(false),
                    known.map(ClusterView.Node::zone).orElse(null)));
        }
        view.nodes().stream()
                .filter(node -> !coordinators.contains(node.address()) && (node.alive() || node.waitingFor() != null))
                .filter(node ->
                        processes.stream().noneMatch(process -> process.id().equals(node.id())))
                .forEach(nodes::add);
        return view.withNodes(nodes);
    }

    private static String describe(ClusterView view) {
        List<String> lines = new ArrayList<>();
        view.warehouseProblem().ifPresent(lines::add);
        lines.add("Nodes");
        for (ClusterView.Node node : view.nodes()) {
            String state = node.leader() && node.alive()
                    ? "leader"
                    : Objects.requireNonNullElse(node.waitingFor(), node.alive() ? "up" : "down");
            lines.add(String.format(
                    Locale.ROOT,
                    "  %-16s %-22s %s",
                    node.id(),
                    Objects.requireNonNullElse(node.address(), ""),
                    node.zone() == null ? state : state + ", in zone " + node.zone()));
        }
        if (view.error() != null) {
            lines.add("Runs and series are unknown: " + view.error());
            return Shown.eachOnALine(lines);
        }
        lines.add("Runs");
        view.runs()
                .valueStream()
                .filter(run -> !(SIDE_RUNS.containsKey(kindOf(run)) && Client.hasEnded(run)))
                .forEach(run -> lines.add(String.format(
                        Locale.ROOT,
                        "  %-24s %-10s %3.0f%%  %s",
                        run.path("key").asString(),
                        run.path("state").asString(),
                        100 * run.path("progress").asDouble(0),
                        termsOf(run)
                                + run.path("error")
                                        .asString(run.path("waiting_for").asString(afterlife(run))))));
        lines.addAll(warningsOf(view.runs()));
        if (!view.refusals().isEmpty()) {
            lines.add("Refused submissions");
        }
        view.refusals()
                .forEach(refusal -> lines.add(String.format(
                        Locale.ROOT,
                        "  %-24s %s  %s",
                        refusal.path("key").asString(),
                        refusal.path("submitted").asString(),
                        refusal.path("error").asString())));
        if (!view.prepared().isEmpty()) {
            lines.add("Prepared");
        }
        for (JsonNode night : view.prepared()) {
            lines.add("  %s on %s, as of %s: %s"
                    .formatted(
                            night.path("file").asString(),
                            night.path("input").asString(),
                            night.path("listed").asString(),
                            PrepareCommand.summaryOf(night)));
            PrepareCommand.troublesOf(night).stream().limit(MOST_TROUBLES).forEach(line -> lines.add("    " + line));
        }
        lines.add("Series");
        view.series()
                .forEachEntry((name, last) -> lines.add(String.format(Locale.ROOT, "  %-24s %d", name, last.asLong())));
        if (!view.namespaces().isEmpty()) {
            lines.add("Iceberg namespaces");
        }
        view.namespaces().forEach(namespace -> lines.addAll(NamespaceCommand.linesOf(namespace)));
        return Shown.eachOnALine(lines);
    }

    /** Each text once, since one may hold for years of nights. */
    private static List<String> warningsOf(JsonNode runs) {
        Map<String, List<String>> keys = new LinkedHashMap<>();
        runs.valueStream()
                .filter(run -> !run.path("trial").asBoolean(false))
                .forEach(run -> run.path("warnings")
                        .forEach(text -> keys.computeIfAbsent(text.asString(), _ -> new ArrayList<>())
                                .add(run.path("key").asString())));
        List<String> lines = new ArrayList<>(keys.isEmpty() ? List.of() : List.of("Warnings"));
        keys.forEach((text, own) -> lines.add("  %s%s: %s"
                .formatted(
                        own.getLast(),
                        own.size() > 1 ? " and " + Plural.of(own.size() - 1, "earlier run") : "",
                        text)));
        return lines;
    }

    private static String kindOf(JsonNode run) {
        String key = run.path("key").asString();
        return run.path("trial").asBoolean(false) ? Trials.kindOf(key.substring(key.indexOf('/') + 1)) : "";
    }

    private static String termsOf(JsonNode run) {
        String priority = run.path("priority").asString("normal");
        String kind = SIDE_RUNS.getOrDefault(kindOf(run), "(a trial: its numbers are not real) ");
        return (run.path("trial").asBoolean(false) ? kind : "")
                + (priority.equals("normal") ? "" : "(" + priority + " priority) ");
    }

    private static String afterlife(JsonNode run) {
        List<String> notes = new ArrayList<>();
        if (run.path("retired").asBoolean(false)) {
            notes.add("retired");
        } else if (run.has("replaced_by")) {
            notes.add("replaced by " + run.path("replaced_by").asString());
        }
        run.path("stale").forEach(table -> notes.add("stale table " + table.asString()));
        run.path("unprotected").forEach(index -> notes.add("unprotected by " + index.asString()));
        return String.join(", ", notes);
    }
}
