package reckon.cli;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.api.CompareAgainException;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import reckon.client.Notes;
import reckon.client.Notes.Note;
import reckon.local.LocalCluster;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.index.AdoptAdvice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Holds one run's cluster to what this user has seen published. A cluster that was restored, set up afresh or not named
 * looks sound from inside, so only its client can tell. See journal/client-remembers-numbers.md.
 */
final class Witness {
    /** Each takes a recovery, or a new warehouse. */
    private static final int MOST_COMPARISONS = 10;

    /** No ledger has it, so a submission that waits for a recovery is turned back after it. */
    private static final String NO_LINEAGE = "none";

    private final Notes notes = new Notes(LocalCluster.dataFolder().resolve("notes"));
    private final ClusterOptions cluster;
    private final Client client;
    private final PipelineRequest request;
    private final String key;
    private final Optional<Path> localFolder;
    private final JsonNode standing;
    private final List<Note> known;

    /** The noted numbers that the cluster has not reached. */
    private final SortedMap<String, Long> lost = new TreeMap<>();

    /** Refuses the user's own cluster if that seems to be a slip. */
    private Witness(ClusterOptions cluster, Client client, PipelineRequest request) {
        this.cluster = cluster;
        this.client = client;
        this.request = request;
        key = String.valueOf(request.key());
        standing = standingOf(client, key);
        try {
            localFolder = cluster.local().map(LocalCluster::folder);
            if (cluster.cluster == null) {
                refuseIfAnotherWasMeant();
            }
            refuseIfItsProjectIsLost();
            known = standing.has("outdated")
                    ? List.of()
                    : Lists.map(notes.named(namesOf(standing)), note -> note.only(name -> concernsTheRun(name, note)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (Note note : known) {
            note.series().forEach((name, last) -> {
                if (standing.path(standing.path("continued").has(name) ? "continued" : "series")
                                .path(name)
                                .asLong(0)
                        < last) {
                    lost.merge(name, last, Math::max);
                }
            });
        }
    }

    /**
     * Adds the noted numbers to the request, and notes those of its run.
     *
     * @param submission is given the lineage with which the notes were compared
     */
    static JsonNode watch(
            ClusterOptions cluster, Client client, PipelineRequest request, Function<String, JsonNode> submission) {
        Map<String, Long> given = Map.copyOf(request.lastSeen());
        for (int tries = 1; ; tries++) {
            try {
                return new Witness(cluster, client, request).submit(submission);
            } catch (CompareAgainException e) {
                if (tries == MOST_COMPARISONS) {
                    throw new ReckonException(ReckonException.Kind.TRANSIENT, String.valueOf(e.getMessage()), e);
                }
                request.lastSeen().clear();
                request.lastSeen().putAll(given);
            }
        }
    }

    /** Its project's series, and those outside which they may continue. A project's token is told which do. */
    private boolean concernsTheRun(String series, Note note) {
        String twin = prefix() + series;
        return series.startsWith(prefix())
                || standing.path("continued").has(series)
                || (!standing.has("confined")
                        && (note.series().containsKey(twin)
                                || standing.path("series").has(twin)));
    }

    private String prefix() {
        return Project.prefixOf(standing.path("project").asString(Project.NONE));
    }

    private JsonNode submit(Function<String, JsonNode> submission) {
        lastSeen().forEach((name, last) -> request.lastSeen().merge(name, last, Math::max));
        JsonNode run;
        try {
            run = submission.apply(standing.path("lineage").asString(NO_LINEAGE));
        } catch (ReckonException e) {
            throw e.kind() == USAGE ? new ReckonException(USAGE, explain(String.valueOf(e.getMessage())), e) : e;
        }
        if (isPublished(run)) {
            note(run);
        } else if (run instanceof ObjectNode failed && run.has("error")) {
            failed.put("error", explain(run.path("error").asString()));
        }
        return run;
    }

    /** Without its project the key would be an ordinary one, with the series, claims and tables outside all projects. */
    private void refuseIfItsProjectIsLost() throws IOException {
        String project = Project.namedBy(key);
        List<Note> ofProject = !Project.isName(project) || standing.has("project") || standing.has("outdated")
                ? List.of()
                : notes.named(namesOf(standing, project));
        if (!ofProject.isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    ("this client has published in the project %s, which the cluster does not have, so '%s' would run outside it."
                                            + " If a restore has lost the project, create it again, with its --input-root:\n  reckon project create %s")
                                    .formatted(
                                            project,
                                            key,
                                            AdoptAdvice.words(Lists.join(List.of(project), cluster.words())))
                            + "\nIf this is another cluster, delete the notes:"
                            + removalOf(ofProject));
        }
    }

    private static String removalOf(List<Note> unwanted) {
        return "\n  rm "
                + AdoptAdvice.words(Lists.map(unwanted, note -> note.file().toString()));
    }

    private static JsonNode standingOf(Client client, String key) {
        return client.get("/v1/series?key=" + Client.encode(key)).orElse(MissingNode.getInstance());
    }

    /** A warehouse keeps its id when it is restored, and a cluster that is set up afresh keeps its addresses. */
    private List<String> namesOf(JsonNode answer) {
        return Stream.concat(
                        Stream.ofNullable(answer.path("warehouse_id").stringValue(null)),
                        localFolder.isPresent()
                                ? Stream.empty()
                                : cluster.addresses().stream().map(String::valueOf))
                .toList();
    }

    /** A project has a note of its own, since its runs need draw no numbers. */
    private List<String> namesOf(JsonNode answer, String project) {
        return Lists.map(namesOf(answer), name -> name + "/" + project);
    }

    /**
     * For the ledger to judge, which stores them with the run. So they are only the lost ones, and the latest, which goes
     * first if the cluster is restored while the client waits. The repeat of a published key draws no number.
     */
    private Map<String, Long> lastSeen() {
        if (!lost.isEmpty() && isPublished(client.get(Client.runPath(key)).orElse(MissingNode.getInstance()))) {
            return Map.of();
        }
        SortedMap<String, Long> numbers = new TreeMap<>(lost);
        known.stream()
                .flatMap(note -> Stream.ofNullable(note.series().lastEntry()))
                .forEach(latest -> numbers.merge(latest.getKey(), latest.getValue(), Math::max));
        // The cluster takes a series outside the project only beside its twin, and else for a forgotten prefix.
        Lists.filter(List.copyOf(numbers.keySet()), name -> !name.startsWith(prefix()))
                .forEach(name -> numbers.putIfAbsent(prefix() + name, 0L));
        return numbers;
    }

    /** Adds to the ledger's refusal where its number came from. */
    private String explain(String error) {
        boolean isOfANote = known.stream()
                .flatMap(note -> note.series().entrySet().stream())
                .anyMatch(last -> error.contains("'" + last.getKey() + "' has not reached " + last.getValue() + ","));
        if (!isOfANote) {
            return error;
        }
        String commands = lost.entrySet().stream()
                .map(last -> "\n  reckon series advance "
                        + AdoptAdvice.words(Lists.join(
                                List.of(last.getKey(), last.getValue().toString()), cluster.words())))
                .collect(Collectors.joining());
        return error + "\nThis client gives --last-seen from its notes of earlier runs."
                + (lost.isEmpty()
                        ? ""
                        : " If the warehouse of those runs is only away, bring it back. If they are lost, pass over their numbers:"
                                + commands)
                + "\nIf this is another cluster, which is meant to use those numbers again, delete the notes:"
                + removalOf(known);
    }

    /** The run stands, whatever becomes of its note. */
    private void note(JsonNode run) {
        SortedMap<String, Long> last = new TreeMap<>();
        run.path("series")
                .forEachEntry((name, drawn) -> last.put(name, drawn.path("last").asLong()));
        try {
            if (!notes.folder().isAbsolute()) {
                throw new IOException("there is no home folder");
            }
            // A new cluster may have got its warehouse only now.
            JsonNode now = standing.has("warehouse_id") ? standing : standingOf(client, key);
            String place = localFolder.map(Path::toString).orElse(String.valueOf(cluster.cluster));
            notes.add(namesOf(now), place, key, last);
            if (now.has("project")) {
                List<String> ofProject = namesOf(now, now.path("project").asString());
                if (notes.named(ofProject).size() < ofProject.size()) {
                    notes.add(ofProject, place, key, Map.of());
                }
            }
        } catch (IOException | ReckonException | NoMajorityException e) {
            Printer.printError("warning: the run is published, but this client cannot note that in " + notes.folder()
                    + " (" + e + "). So it would not notice a restored cluster. Set XDG_DATA_HOME to a folder that it"
                    + " may write and that lasts.");
        }
    }

    /** Whoever bills on the own cluster too means it, unless the key is the one that has just gone to another. */
    private void refuseIfAnotherWasMeant() throws IOException {
        String own = localFolder.orElseThrow().toString();
        List<Note> others = new ArrayList<>(notes.all());
        others.removeIf(note -> note.cluster().equals(own)
                || (note.cluster().startsWith("/") && Files.notExists(Path.of(note.cluster()))));
        if (others.isEmpty()
                || client.get(Client.runPath(key)).filter(Witness::isPublished).isPresent()) {
            return;
        }
        List<Note> meant = client.get("/v1/status").stream()
                        .flatMap(status -> status.path("runs").valueStream())
                        .anyMatch(Witness::isPublished)
                ? Lists.filter(others, note -> note.key().equals(key))
                : others;
        if (!meant.isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    ("no cluster is named, but you have published on %s, and your private cluster would bill with numbers of its own."
                                    + " Give --cluster or set RECKON_CLUSTER. If you do mean the private one, run"
                                    + " `reckon cluster start --dir %s` and name that folder.")
                            .formatted(
                                    meant.stream().map(Note::cluster).distinct().collect(Collectors.joining(" and ")),
                                    AdoptAdvice.words(List.of(own))));
        }
    }

    private static boolean isPublished(JsonNode run) {
        return run.path("state").asString("").equals("published");
    }
}
