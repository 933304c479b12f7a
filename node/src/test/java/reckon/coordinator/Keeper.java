package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import reckon.commit.Recovery;
import reckon.coordinator.commit.CommitHost;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.Retiring;
import reckon.coordinator.custody.MissingRuns;
import reckon.coordinator.member.Changes;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.ledger.Witness;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.peers.Role;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.plan.published.RunProfile;
import reckon.raft.LedgerConfig;
import reckon.raft.LedgerListener;
import reckon.raft.Member;
import reckon.raft.ReplicatedLedger;
import reckon.raft.WitnessStore;
import reckon.warehouse.Warehouse;

/** One term of a ledger of one member, with its custody of a warehouse. Nothing happens unless a test asks for it. */
public final class Keeper implements AutoCloseable {
    /** Processes of tests that run side by side each have a range. */
    public static final AtomicInteger NEXT_PORT = new AtomicInteger(10_000
            + 1_500 * Integer.getInteger("reckon.fork", 0)
            + ThreadLocalRandom.current().nextInt(500));

    public final Warehouse warehouse;
    public final Majority majority;
    public final MissingRuns missing;
    public final Publisher publisher;
    public final BlockingCustody custody;
    public final long term;
    private final Shelf shelf;
    private final Path folder;

    private Keeper(Path folder, Shelf shelf, boolean isNew) throws Exception {
        this.shelf = shelf;
        Path secrets = folder.resolve("credentials");
        Credentials credentials =
                Files.exists(secrets) ? new Credentials(secrets) : Certificates.create(secrets, List.of());
        LedgerConfig config = new LedgerConfig(
                "alone",
                folder.resolve("ledger"),
                List.of(new Member("alone", "127.0.0.1", portIn(folder))),
                credentials.identity(Role.COORDINATOR));
        boolean isLost = !isNew && !Files.exists(config.directory());
        if (isNew) {
            ReplicatedLedger.init(config);
        }
        CompletableFuture<Long> led = new CompletableFuture<>();
        ReplicatedLedger ledger = ReplicatedLedger.start(config, WitnessStore.NONE, new LedgerListener() {
            @Override
            public void leadershipGained(long gained) {
                led.complete(gained);
            }

            @Override
            public void leadershipLost() {}

            @Override
            public void changed() {}

            @Override
            public Witness witness() {
                throw new AssertionError("no ledger is upgraded here");
            }
        });
        if (isLost) {
            await(() -> ledger.standing().detail().contains("are empty"));
            ledger.recover().join();
        }
        term = led.get(30, TimeUnit.SECONDS);
        majority = new Majority("alone", ledger, true, new Changes());
        warehouse = shelf.open();
        this.folder = folder;
        publisher = newPublisher();
        missing = publisher.missingRuns();
        custody = new BlockingCustody(publisher);
    }

    public Publisher newPublisher() {
        return new Publisher(
                majority, warehouse, new CommitHost(majority, warehouse, address(), folder, () -> {}, term));
    }

    String address() {
        return shelf.address();
    }

    public static Keeper founding(Path folder, Path warehouse) throws Exception {
        return founding(folder, new Shelf.Folder(warehouse));
    }

    static Keeper founding(Path folder, Shelf shelf) throws Exception {
        return new Keeper(folder, shelf, true);
    }

    /** With the ledger that the folder has, or by force if it has none. */
    public static Keeper resuming(Path folder, Path warehouse) throws Exception {
        return resuming(folder, new Shelf.Folder(warehouse));
    }

    static Keeper resuming(Path folder, Shelf shelf) throws Exception {
        return new Keeper(folder, shelf, false);
    }

    /** Returns the run's id. */
    public String admit(String key) {
        return admit(key, true, RunProfile.UNRECORDED);
    }

    private String admit(String key, boolean draws, RunProfile profile) {
        long now = System.currentTimeMillis();
        Reply admitted =
                majority.require(new Command.Admit(key, key + now, draws, now, 0, new byte[1], profile, List.of()));
        return ((Reply.Admitted) admitted).run().id();
    }

    /** Commits a run that draws two numbers. */
    public Publication commit(String key) throws IOException {
        return commit(key, Map.of("INV", 2L));
    }

    public Publication commit(String key, Map<String, Long> drawn) throws IOException {
        return commit(key, drawn, RunProfile.UNRECORDED);
    }

    Publication commit(String key, Map<String, Long> drawn, RunProfile profile) throws IOException {
        String id = admit(key, !drawn.isEmpty(), profile);
        String file = Warehouse.stagingOf(shelf.address()) + "/" + id
                + (shelf instanceof Shelf.Bucket ? "/bills/rows.parquet" : "/rows.parquet");
        shelf.write(file, key);
        majority.require(new Command.Publish(
                id,
                term,
                0,
                majority.read(LedgerView::series),
                new TreeMap<>(drawn),
                List.of(new OutputFile("bills", file, 2, key.length())),
                "{}"));
        return majority.read(LedgerView::unpublished).getLast();
    }

    /** Returns the run's first number. */
    public long bill(String key) throws IOException {
        assertThat(custody.verifyWithPlaces()).as("%s", custody.problem()).isTrue();
        Publication run = commit(key);
        assertThat(custody.enter(run)).isTrue();
        majority.require(new Command.MarkPublished(
                run.receipt().runId(), custody.publish(run).orElseThrow()));
        return run.receipt().drawn().get("INV").first();
    }

    public int recover(boolean acceptLoss) {
        return custody.recover(new Recovery.Choices(acceptLoss, List.of(), List.of()));
    }

    public void retire(String key) {
        majority.require(new Command.Retire(key, true));
        new Retiring(majority, warehouse, publisher).perform(run(key));
    }

    public Run run(String key) {
        return majority.read(view -> view.run(key)).orElseThrow();
    }

    /** What the look before an admission finds. */
    public String problem() {
        var _ = custody.verifyWithPlaces();
        return custody.problem().orElse("");
    }

    public static void await(BooleanSupplier condition) {
        long giveUp = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - giveUp).as("waited in vain").isNegative();
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }

    /** The same at each start, and below those that outgoing connections take. */
    private static int portIn(Path folder) throws IOException {
        Path note = folder.resolve("port");
        while (!Files.exists(note)) {
            int port = NEXT_PORT.getAndIncrement();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                Files.writeString(note, Integer.toString(port));
            } catch (BindException taken) {
                // Try another.
            }
        }
        return Integer.parseInt(Files.readString(note));
    }

    @Override
    public void close() {
        majority.ledger().close();
    }
}
