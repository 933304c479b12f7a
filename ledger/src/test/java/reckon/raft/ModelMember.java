package reckon.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reckon.plan.ReckonException;
import reckon.plan.WarehouseMark;
import reckon.raft.ModelCluster.Entry;
import reckon.raft.ModelRaft.Disk;
import reckon.raft.RestartRule.Decision;

/** Hosts the real {@link RestartRule}, {@link Rescue} and {@link Safekeeping}, as {@link Joining} and {@link Securing} do. */
final class ModelMember {
    private static final WarehouseMark WAREHOUSE = new WarehouseMark("warehouse", 1, 1);
    private static final long TICK_MILLIS = 200;

    final int number;
    Disk disk = new Disk();
    ModelRaft raft;

    /** 0 while it does not run. */
    long life;

    long pausedUntil;

    /** Whether a fault has made its disk old or empty, and it has not caught up since. */
    boolean hasForgotten;

    String detail = "";

    private final ModelCluster cluster;
    private Rescue rescue;
    private Safekeeping safekeeping;
    private long nextQuestionMillis;
    private long openedAtId;
    private int changedAt;

    ModelMember(ModelCluster cluster, int number) {
        this.cluster = cluster;
        this.number = number;
        disk.isFounder = true;
    }

    void start() {
        rescue = new Rescue(cluster.store, cluster.storeCalls(), Rescue.GRACE);
        live();
    }

    void kill() {
        life = 0;
    }

    private void live() {
        life = cluster.nextId();
        raft = new ModelRaft(this, cluster, disk);
        safekeeping = null;
        nextQuestionMillis = 0;
        later(cluster.random.nextLong(TICK_MILLIS), this::tick);
    }

    void handle(long ofLife, Runnable work) {
        if (life == ofLife && life != 0) {
            if (pausedUntil > cluster.now) {
                cluster.after(Math.min(5_000, pausedUntil - cluster.now), () -> handle(ofLife, work));
            } else {
                work.run();
            }
        }
    }

    private void later(long millis, Runnable work) {
        long ofLife = life;
        cluster.after(millis, () -> handle(ofLife, work));
    }

    private void tick() {
        later(TICK_MILLIS, this::tick);
        if (raft.isOpen) {
            raft.tick();
            hasForgotten &= disk.applied < 0 || disk.log.get(disk.applied).id() < openedAtId;
            if (raft.knowsLeader()) {
                rescue.endWaiting();
            }
            if (isAnnounced()) {
                var _ = safekeeping.look();
            }
        }
        if (cluster.now >= nextQuestionMillis && !raft.knowsLeader()) {
            ask();
        }
    }

    private void ask() {
        Report own = report();
        if (raft.isOpen) {
            askAll(false, reports -> {
                if (!raft.knowsLeader() && rescue.mustStandBack(own, reports, false, cluster.now)) {
                    cluster.note(this + " stands back");
                    live();
                }
            });
        } else if (rescue.takeLeave(own)) {
            follow(new Decision.Join());
        } else {
            askAll(
                    true,
                    reports -> follow(rescue.eraToEnter(own, reports, disk.applied < 0 ? null : WAREHOUSE, cluster.now)
                            .<Decision>map(Decision.Enter::new)
                            .orElseGet(() -> RestartRule.decide(own.member(), reports, false))));
        }
    }

    /** The answers are of different moments, and some never come. */
    private void askAll(boolean wishesToJoin, Consumer<List<Report>> then) {
        Report own = report();
        List<Report> reports = new ArrayList<>(List.of(own));
        CompletableFuture<Runnable> round = new CompletableFuture<>();
        var _ = round.thenAccept(next -> later(0, () -> {
            nextQuestionMillis = cluster.now + TICK_MILLIS;
            next.run();
        }));
        nextQuestionMillis = Long.MAX_VALUE;
        later(PeerLinks.TIMEOUT.toMillis(), () -> round.complete(() -> then.accept(List.copyOf(reports))));
        long ofLife = life;
        for (ModelMember other : cluster.members) {
            if (other.equals(this)) {
                continue;
            }
            cluster.send(
                    this,
                    other,
                    there -> there.answer(wishesToJoin, isGranted -> {
                        Report report = there.report();
                        cluster.send(
                                there,
                                this,
                                _ -> handle(ofLife, () -> {
                                    reports.add(report);
                                    if (isGranted) {
                                        round.complete(() -> {
                                            rescue.endWaiting();
                                            follow(RestartRule.under(report, own));
                                        });
                                    } else if (reports.size() == cluster.members.size()) {
                                        round.complete(() -> then.accept(reports));
                                    }
                                }));
                    }));
        }
    }

    private void answer(boolean wishesToJoin, Consumer<Boolean> isGranted) {
        if (wishesToJoin && isAnnounced()) {
            var _ = raft.append(() -> isGranted.accept(true));
        } else {
            isGranted.accept(false);
        }
    }

    private void follow(Decision decision) {
        switch (decision) {
            case Decision.Join _ -> {
                cluster.note(this + " joins with " + disk.lastTerm() + "/" + disk.log.size());
                raft.isOpen = true;
                openedAtId = cluster.nextId();
            }
            case Decision.Enter(int era) -> {
                cluster.note(this + " enters era " + era);
                disk.term = Era.firstTermOf(era);
                disk.votedFor = -1;
                live();
            }
            case Decision.GiveWay(Report better) -> {
                cluster.note(this + " gives up its log");
                List<Entry> kept = cluster.members.get(cluster.addresses.indexOf(better.member())).disk.log;
                cluster.droppedEntries += disk.applied >= 0 && !kept.contains(disk.log.get(disk.applied)) ? 1 : 0;
                disk = new Disk();
                live();
            }
            case Decision.Blocked(String reason) -> detail = reason + rescue.outlook();
            case Decision.Wait _ -> detail = "waits";
        }
    }

    private Report report() {
        return new Report(
                cluster.addresses.get(number),
                raft.isOpen,
                disk.log.isEmpty() && !disk.isFounder,
                disk.lastTerm(),
                disk.log.size() - 1,
                disk.applied < 0 ? List.of() : List.of("id"),
                cluster.addresses,
                List.of(),
                List.of(),
                new Era(Era.of(disk.term), life, rescue.entered()));
    }

    boolean isAnnounced() {
        return life != 0 && raft.leads && safekeeping != null && announcedTerm == disk.term;
    }

    private long announcedTerm;

    void announce() {
        long term = disk.term;
        long ofLife = life;
        announcedTerm = term;
        changedAt = disk.applied;
        safekeeping = new Safekeeping(
                new Safekeeping.Leader() {
                    @Override
                    public Safekeeping.Facts facts() {
                        if (life != ofLife || !raft.leads || disk.term != term) {
                            throw new ReckonException(ReckonException.Kind.TRANSIENT, "deposed");
                        }
                        int everywhere = Arrays.stream(raft.acknowledged).min().orElseThrow();
                        return new Safekeeping.Facts(term, disk.applied, changedAt, everywhere, false, "id", WAREHOUSE);
                    }

                    @Override
                    public CompletableFuture<Void> confirm() {
                        CompletableFuture<Void> heard = new CompletableFuture<>();
                        handle(ofLife, () -> {
                            if (raft.leads && disk.term == term) {
                                var _ = raft.append(() -> heard.complete(null));
                            }
                        });
                        return heard;
                    }

                    @Override
                    public long nowMillis() {
                        return cluster.now;
                    }
                },
                cluster.store,
                cluster.storeCalls());
    }

    /** A client's command, which is confirmed to it once it is safe. */
    void submit() {
        handle(life, () -> {
            if (isAnnounced()) {
                int index = disk.log.size();
                var _ = raft.append(() -> {
                    changedAt = index;
                    Entry entry = disk.log.get(index);
                    var _ = safekeeping.secure().thenRun(() -> cluster.confirm(index, entry));
                });
            }
        });
    }

    @Override
    public String toString() {
        return "c" + number;
    }
}
