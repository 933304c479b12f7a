package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.client.Endpoint;
import reckon.coordinator.CoordinatorConfig;
import reckon.coordinator.CoordinatorNode;
import reckon.net.Address;
import tools.jackson.databind.JsonNode;

@Command(name = "coordinator", description = "Runs one coordinator in the foreground.", sortOptions = false)
final class CoordinatorCommand implements Callable<Integer> {
    private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(1);
    private static final Duration LONGEST_START = Duration.ofSeconds(30);
    private static final Duration LONGEST_ANSWER = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(200);

    private enum State {
        DOWN,
        /** It listens, but may not answer its peers yet, and a recovery would then give up its log. */
        STARTING,
        STARTED
    }

    static final class Membership {
        @Option(names = "--id", paramLabel = "ID", description = "This coordinator's id among the members.")
        @Nullable
        String id;

        @Option(
                names = "--members",
                split = ",",
                paramLabel = "ID=HOST:PORT",
                description = "All coordinators. Each uses PORT for HTTP, and the two ports after it.")
        Map<String, String> members = new TreeMap<>();

        @Mixin
        NodeOptions node;

        CoordinatorConfig config() {
            SortedMap<String, Address> addresses = new TreeMap<>();
            members.forEach((member, address) -> addresses.put(member, Address.parse(address)));
            return new CoordinatorConfig(
                    NodeOptions.required(id, "--id"), node.folder(), addresses, node.credentials(), node.inputRoots());
        }
    }

    @Mixin
    Membership membership;

    @Option(
            names = "--warehouse",
            paramLabel = "PLACE",
            description = "A folder that every node shares, or an s3:// address.")
    @Nullable
    String warehouse;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CoordinatorConfig config = membership.config();
        String place = PipelineFile.absolute(NodeOptions.required(warehouse, "--warehouse"));
        // There is no orderly stop to get wrong: a coordinator must survive being killed in any case.
        try (var _ = new CoordinatorNode(config, place)) {
            new CountDownLatch(1).await();
        }
        return Main.DONE;
    }

    @Command(
            name = "init",
            description =
                    "Prepares a coordinator's folder for a new cluster. Never use it on a member of an existing one.")
    int init(@Mixin Membership fresh) throws IOException {
        Files.createDirectories(fresh.node.folder());
        CoordinatorNode.initialize(fresh.config());
        System.out.println("Initialised " + fresh.node.folder());
        return Main.DONE;
    }

    @Command(
            name = "replace",
            description =
                    "Swaps a lost coordinator for a new one, which is already running under a new id and address.")
    int replace(
            @Parameters(paramLabel = "OLD_ID") String oldId,
            @Parameters(paramLabel = "NEW_ID") String newId,
            @Parameters(paramLabel = "HOST:PORT") String address,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        Map<String, String> change = Map.of("old_id", oldId, "new_id", newId, "address", address);
        JsonNode answer = cluster.with(REPAIR_PATIENCE, client -> client.post("/v1/coordinators/replace", change));
        printer.print(answer, () -> newId + " has replaced " + oldId + ".");
        return Main.DONE;
    }

    @Command(
            name = "recover",
            description =
                    "Restarts a ledger that has no safe majority, fences out any other, and catches it up from the warehouse.")
    int recover(
            @Option(names = "--accept-loss", description = "Go on although the warehouse is empty or an older copy.")
                    boolean acceptLoss,
            @Option(
                            names = "--publish",
                            paramLabel = "KEY",
                            description = "Publish this run, whose commit the warehouse lacks.")
                    @Nullable
                    List<String> publish,
            @Option(
                            names = "--discard",
                            paramLabel = "KEY",
                            description = "Let this run fail, whose commit the warehouse lacks.")
                    @Nullable
                    List<String> discard,
            @Option(
                            names = "--keep-tokens",
                            description =
                                    "Leave the named tokens valid, since no coordinator's folder is from a backup.")
                    boolean keepTokens,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode answer = cluster.repairing(REPAIR_PATIENCE, client -> {
            var _ = await(client, state -> state != State.STARTING);
            // The first majority to start could lack the highest log, so a second try needs them all.
            if (!forceFirstThatAnswers(client) && await(client, state -> state == State.STARTED)) {
                var _ = forceFirstThatAnswers(client);
            }
            return client.post(
                    "/v1/coordinators/catch-up",
                    Map.of(
                            "accept_loss",
                            acceptLoss,
                            "keep_tokens",
                            keepTokens,
                            "publish",
                            Objects.requireNonNullElse(publish, List.of()),
                            "discard",
                            Objects.requireNonNullElse(discard, List.of())));
        });
        printer.print(
                answer,
                () -> "The ledger is in step with the warehouse. Runs learnt from it: "
                        + answer.path("learnt_runs").asInt()
                        + answer.path("series")
                                .propertyStream()
                                .map(end -> "%nSeries %s goes on after %d."
                                        .formatted(end.getKey(), end.getValue().asLong()))
                                .collect(Collectors.joining())
                        + RunCommand.listed("\nIt has these projects, and no others: %s.", answer.path("projects"))
                        + RunCommand.listed(
                                "\nA revocation may have been lost, so these tokens are revoked: %s. Create new ones.",
                                answer.path("revoked_tokens"))
                        + RunCommand.listed("\nThese tokens stay valid: %s.", answer.path("valid_tokens")));
        if (acceptLoss) {
            System.err.println(
                    "Only the warehouse keeps namespaces. Create again any that `reckon namespace list` lacks.");
        }
        return Main.DONE;
    }

    /** Whether all coordinators have come to such a state in time. */
    private static boolean await(Client client, Predicate<State> wanted) {
        long giveUp = System.nanoTime() + LONGEST_START.toNanos();
        while (!client.endpoints().stream().map(CoordinatorCommand::stateOf).allMatch(wanted)) {
            if (System.nanoTime() - giveUp > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }

    private static State stateOf(Endpoint endpoint) {
        try {
            JsonNode self = endpoint.call("/v1/node", null, LONGEST_ANSWER).body();
            return self.hasNonNull("waiting_for") && !self.path("blocked").asBoolean(false)
                    ? State.STARTING
                    : State.STARTED;
        } catch (IOException down) {
            return State.DOWN;
        }
    }

    private static boolean forceFirstThatAnswers(Client client) {
        for (Endpoint endpoint : client.endpoints()) {
            try {
                Endpoint.Response response = endpoint.call("/v1/coordinators/recover", Map.of(), REPAIR_PATIENCE);
                if (response.status() == 200) {
                    return true;
                }
                System.err.println(endpoint.address() + ": "
                        + response.body().path("error").asString(""));
            } catch (IOException e) {
                System.err.println(endpoint.address() + ": " + e.getMessage());
            }
        }
        return false;
    }
}
