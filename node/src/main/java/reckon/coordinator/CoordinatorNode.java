package reckon.coordinator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.ApiServer;
import reckon.api.Route;
import reckon.coordinator.catalog.CatalogApi;
import reckon.coordinator.commit.FirstLook;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.compare.DifferencesApi;
import reckon.coordinator.custody.Founding;
import reckon.coordinator.custody.SecondOpinion;
import reckon.coordinator.custody.WarehouseWitness;
import reckon.coordinator.custody.WitnessRecords;
import reckon.coordinator.index.IndexApi;
import reckon.coordinator.member.Changes;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Peers;
import reckon.coordinator.member.Ports;
import reckon.coordinator.member.RecordedAnswers;
import reckon.coordinator.planning.ClusterPlanning;
import reckon.coordinator.project.GuestRoots;
import reckon.coordinator.project.ProjectApi;
import reckon.coordinator.query.QueryApi;
import reckon.coordinator.rehearsal.MadeUpClose;
import reckon.coordinator.rehearsal.Rehearsal;
import reckon.gate.GateMessage;
import reckon.input.Scratch;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Witness;
import reckon.net.FormerTokens;
import reckon.net.Receiver;
import reckon.net.Seal;
import reckon.net.Transport;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.protocol.Message;
import reckon.raft.LedgerListener;
import reckon.raft.ReplicatedLedger;
import reckon.site.RemoteSites;
import reckon.site.SiteMessage;
import reckon.task.Folders;
import reckon.warehouse.Warehouse;
import reckon.web.WebPage;
import reckon.work.Keeping;

/** One coordinator: a member of the ledger, the API, and a {@link Leadership} for each term that it leads. */
public final class CoordinatorNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

    /** The rehearsal only saves time, so on a busy machine a start does not wait for its end. */
    private static final Duration LONGEST_WARM_UP = Duration.ofSeconds(20);

    private static final int LARGE_CLUSTER_WORKERS = 32;

    /** With workers on so many, the coordinators have cores of their own, and nights have many files. */
    private static final int REAL_CLUSTER_HOSTS = 8;

    private final Changes changes = new Changes();
    /** The ledger may call back before its start has returned. */
    private final CompletableFuture<Wiring> started = new CompletableFuture<>();

    private final RemoteSites sites;
    private final Majority majority;
    private final Transport transport;
    private final ApiServer api;
    private final FirstLook firstLook;
    private volatile Optional<Leadership> leadership = Optional.empty();

    /** Only for the coordinators of a new cluster. One that lost its folder is simply started. */
    public static void initialize(CoordinatorConfig config) {
        ReplicatedLedger.init(config.ledger());
    }

    public CoordinatorNode(CoordinatorConfig config, String warehouse) throws IOException {
        Keeping keeping = Keeping.from(System.getenv());
        Identity identity = config.credentials().identity(Role.COORDINATOR);
        if (ReplicatedLedger.isNew(config.ledger())) {
            Founding.requirePlace(warehouse, config.folder());
        }
        Founding founding = new Founding(config.credentials(), warehouse);
        FormerTokens.refuse(config.credentials(), config.folder());
        transport = new Transport(
                Ports.forWorkers(config.address()),
                identity,
                List.of(Message.class, SiteMessage.class, GateMessage.class),
                new FromWorkers());
        Path scratch = config.folder().resolve("scratch");
        Folders.deleteIfPossible(scratch);
        Scratch.sweep();
        sites = new RemoteSites(transport, warehouse);
        Warehouse opened = Warehouse.open(warehouse);
        majority = new Majority(
                config.id(),
                ReplicatedLedger.start(config.ledger(), new WitnessRecords(opened), new FromLedger()),
                founding.isFirstUse(),
                changes);
        ClusterPlanning planning =
                new ClusterPlanning(sites, config.inputRoots(), warehouse, opened.records(), majority);
        Peers peers = new Peers(majority, transport);
        Wiring wiring = new Wiring(
                peers,
                new Seal(identity),
                opened,
                warehouse,
                keeping,
                Files.createDirectories(scratch),
                planning,
                new SecondOpinion(peers, opened));
        started.complete(wiring);
        firstLook = new FirstLook(majority, founding, () -> wiring.commitHost(0));
        Thread rehearsal = startRehearsal(
                scratch.resolve("rehearsal"), folder -> Rehearsal.plan(folder, () -> majority.otherLeader() != null));
        long rehearsedBy = System.nanoTime() + LONGEST_WARM_UP.toNanos();
        BooleanSupplier warmingUp = () -> rehearsal.isAlive() && System.nanoTime() - rehearsedBy < 0;
        transport.start();
        List<Route> routes = new ArrayList<>(WebPage.routes());
        Supplier<Leadership> leader = () -> leadership.orElseThrow(majority::notLeader);
        Supplier<Publisher> publisher = () -> leader.get().publisher();
        routes.addAll(new StatusApi(config, majority, warehouse, leader, warmingUp).routes());
        GuestRoots guests = new GuestRoots(config.credentials());
        routes.addAll(new CoordinatorApi(majority, opened, warehouse, guests, leader).routes());
        RecordedAnswers answers = new RecordedAnswers(majority);
        new IndexApi(majority, opened, () -> leader.get().claims())
                .routes()
                .forEach(route -> routes.add(answers.once(route)));
        routes.addAll(new DifferencesApi(
                        majority,
                        opened,
                        warehouse,
                        publisher,
                        () -> leader.get().admission())
                .routes());
        routes.addAll(new QueryApi(
                        majority,
                        opened,
                        warehouse,
                        guests,
                        () -> leader.get().admission(),
                        (run, caller) -> leader.get().views().status(run, caller))
                .routes());
        new ProjectApi(majority, warehouse, publisher).routes().forEach(route -> routes.add(answers.once(route)));
        routes.addAll(new RepairApi(majority, peers, leader).routes());
        new CatalogApi(config.address(), answers, () -> leader.get().catalog(), publisher)
                .routes()
                .forEach(route -> routes.add(answers.once(route)));
        TokenApi tokens = new TokenApi(majority, config.credentials().token(), leader);
        routes.addAll(tokens.routes());
        routes.replaceAll(route ->
                route.readsRuns() ? confirmed(route, leader) : route.confirmsChanges() ? secured(route) : route);
        api = new ApiServer(config.address(), config.credentials(), routes, tokens);
        LOG.info("Coordinator {} listens on {}", config.id(), config.address());
    }

    /** A leader that is cut off does not know it. What it has read is fresh if it still has its majority afterwards. */
    private Route confirmed(Route route, Supplier<Leadership> leader) {
        return route.with(request -> {
            Publisher ofThisTerm = leader.get().publisher();
            Optional<?> answer = route.handler().apply(request);
            majority.apply(new Command.NoOp());
            if (ofThisTerm.isClosed()) {
                throw majority.notLeader();
            }
            return answer;
        });
    }

    /** A repeat may find its work done, and not yet safe. So every answer waits, whatever its request has changed. */
    private Route secured(Route route) {
        return route.with(request -> majority.securely(() -> route.handler().apply(request)));
    }

    private static Thread startRehearsal(Path folder, IOConsumer<Path> rehearsal) {
        return Thread.ofPlatform().name("rehearsal").daemon().start(() -> rehearse(folder, rehearsal));
    }

    private static void rehearse(Path folder, IOConsumer<Path> rehearsal) {
        try {
            rehearsal.accept(folder);
        } catch (IOException | RuntimeException e) {
            LOG.warn("The first plan will be slow, since the rehearsal failed", e);
        } finally {
            Folders.deleteIfPossible(folder);
        }
    }

    @Override
    public void close() {
        api.close();
        firstLook.close();
        majority.ledger().close();
        leadership.ifPresent(Leadership::end);
        transport.close();
    }

    private final class FromLedger implements LedgerListener {
        @Override
        public void leadershipGained(long term) {
            LOG.info("Leading in term {}", term);
            leadership = Optional.of(started.join().begin(term));
        }

        @Override
        public void leadershipLost() {
            LOG.info("No longer leading");
            Optional<Leadership> ended = leadership;
            leadership = Optional.empty();
            ended.ifPresent(Leadership::end);
            changes.signal();
        }

        @Override
        public void changed() {
            leadership.ifPresent(leader -> {
                leader.publisher().wake();
                leader.scheduler().onLedgerChange();
            });
            changes.signal();
        }

        @Override
        public Witness witness() {
            return new WarehouseWitness(
                    started.join().warehouse(), started.join().warehouseAddress());
        }
    }

    private final class FromWorkers implements Receiver {

        private final Set<String> firstWorkers = new HashSet<>();
        private final Set<String> firstHosts = new HashSet<>();

        /** Workers probe every coordinator, so those that may lead later rehearse too. The first election goes before. */
        private synchronized void noteWorker(String address) {
            if (firstHosts.size() < REAL_CLUSTER_HOSTS
                    && firstHosts.add(address.substring(0, address.lastIndexOf(':') + 1))
                    && firstHosts.size() == REAL_CLUSTER_HOSTS) {
                var _ = startRehearsal(
                        started.join().scratch().resolve("close-rehearsal"),
                        folder -> MadeUpClose.rehearse(folder, this::hasWork));
            }
            if (firstWorkers.size() < LARGE_CLUSTER_WORKERS
                    && (leadership.isPresent() || started.join().majority().otherLeader() != null)
                    && firstWorkers.add(address)
                    && firstWorkers.size() == LARGE_CLUSTER_WORKERS) {
                var _ = startRehearsal(
                        started.join().scratch().resolve("large-rehearsal"),
                        folder -> Rehearsal.planLarge(folder, this::hasWork));
            }
        }

        private boolean hasWork() {
            return leadership
                            .filter(leader -> !leader.admission().underWay().isEmpty())
                            .isPresent()
                    || !started.join().majority().read(LedgerView::undecided).isEmpty();
        }

        @Override
        public boolean takes(Role sender, Object message) {
            return sender == Role.COORDINATOR
                    || !(message instanceof Message.Stranded
                            || (message instanceof GateMessage
                                    && !(message instanceof GateMessage.KeptOut
                                            || message instanceof GateMessage.Speeds)));
        }

        @Override
        public void onMessage(String from, Object message, List<byte[]> payloads) {
            if (message instanceof Message.Probe probe) {
                started.join().peers().tellCoordinators(probe.from());
                noteWorker(probe.from());
                if (probe.stranded() && leadership.isEmpty()) {
                    started.join().peers().tellOfStranded(probe.from());
                }
            }
            if (message instanceof Message report) {
                leadership.ifPresent(leader -> leader.scheduler().onMessage(report));
            } else if (message instanceof GateMessage.KeptOut report) {
                leadership.ifPresent(leader -> leader.scheduler().keptOut().heard(report));
            } else if (message instanceof GateMessage.Speeds speeds) {
                leadership.ifPresent(leader -> leader.scheduler().measuring().heard(speeds.medians()));
            } else if (message instanceof GateMessage.TryWarehouse(String leader)) {
                started.join().secondOpinion().give(leader);
            } else if (message instanceof GateMessage.WarehouseWorks) {
                leadership.ifPresent(leader -> leader.publisher().worksElsewhere());
            } else {
                sites.onMessage((SiteMessage) message);
            }
        }

        @Override
        public void onDisconnect(String address) {
            leadership.ifPresent(leader -> leader.scheduler().onDisconnect(address));
            sites.onDisconnect(address);
        }
    }
}
