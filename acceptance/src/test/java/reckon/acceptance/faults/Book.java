package reckon.acceptance.faults;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A few nights that belong together, as an operator meets them. A book has shipments and keys of its own. It only acts:
 * {@link BillCheck} judges what came of it.
 */
final class Book {
    enum Story {
        SENT_AGAIN,
        SENT_TWICE_AT_ONCE,
        OVERLAP_WITH_NUMBERS,
        OVERLAP_WITHOUT_NUMBERS,
        CORRECTED,
        CORRECTED_AMONG_UNBILLED,
        RETIRED,
        LATE_DEPOT,
        OVERLAP_AMONG_UNCLAIMED,
        CORRECTED_AMONG_UNCLAIMED
    }

    private static final long SHIPMENTS_A_BOOK = 1_000_000;

    private final Trial trial;
    private final Random random;
    private final int number;
    private final String name;
    private final Deliveries deliveries;
    private final BiPredicate<Job, Path> goesOn;
    private volatile boolean abandoned;

    Book(Trial trial, int number, Random random) {
        this(trial, number, random, "", trial.deliveries, (_, _) -> true);
    }

    /**
     * Books of one number have the same shipments, in whichever project.
     *
     * @param prefix of its keys
     * @param goesOn is given each job and its input, once that is delivered. Once it has said no, it must always do so.
     */
    Book(Trial trial, int number, Random random, String prefix, Deliveries deliveries, BiPredicate<Job, Path> goesOn) {
        this.deliveries = deliveries;
        this.goesOn = goesOn;
        this.trial = trial;
        this.random = random;
        this.number = number;
        name = prefix + "book" + number;
    }

    /** Returns once each of its requests has its answer. */
    void play(Story story) {
        switch (story) {
            case SENT_AGAIN -> sendAgain();
            case SENT_TWICE_AT_ONCE ->
                atOnce(
                        job("a", Pipeline.SHIPMENTS, order(night("a", 0, 4))),
                        job("b", Pipeline.SHIPMENTS, order(night("b", 0, 5))));
            case OVERLAP_WITH_NUMBERS -> overlap(Pipeline.UNBILLED);
            case OVERLAP_WITHOUT_NUMBERS -> overlap(Pipeline.UNBILLED_WITHOUT_NUMBERS);
            case CORRECTED -> correct(Pipeline.SHIPMENTS, night("next", 4, 8));
            case CORRECTED_AMONG_UNBILLED -> correct(Pipeline.UNBILLED, night("next", 2, 6));
            case OVERLAP_AMONG_UNCLAIMED -> overlap(Pipeline.UNCLAIMED);
            case CORRECTED_AMONG_UNCLAIMED -> correct(Pipeline.UNCLAIMED, night("next", 2, 6));
            case RETIRED -> retire();
            case LATE_DEPOT -> waitForADepot();
        }
    }

    /** No story: it has the cluster claim one depot's shipments twice, which the checks must notice. */
    void claimTwice() {
        atOnce(job("a", Pipeline.SHIPMENTS, order(night("a", 0, 4))));
        atOnce(job("b", Pipeline.SHIPMENTS, order(night("b", 3, 7)).allowingDuplicates()));
    }

    private void sendAgain() {
        Delivery night = night("a", 0, 4);
        Job first = job("a", Pipeline.SHIPMENTS, order(night));
        atOnce(first);
        List<Order> changes = new ArrayList<>(List.of(
                order(night.with(depot(4, 4))),
                order(night.withoutOne()),
                order(night("stale", 3, 7)),
                order(night.renamed()),
                order(night.in(name + "/moved")),
                order(night.corrected(40)),
                order(night.withAnotherRate()),
                order(night).afterAnEdit()));
        Collections.shuffle(changes, random);
        for (int index = 0; index < changes.size(); index++) {
            atOnce(job("again" + index, Pipeline.SHIPMENTS, changes.get(index)));
        }
        atOnce(job("a", Pipeline.SHIPMENTS, order(night.corrected(41))));
        atOnce(first, job("next", Pipeline.SHIPMENTS, order(night("next", 4, 8))));
    }

    private void overlap(Pipeline pipeline) {
        atOnce(
                job("a", pipeline, order(night("a", 0, 3))),
                job("b", pipeline, order(night("b", 1, 4))),
                job("c", pipeline, order(night("c", 2, 5))));
    }

    private void correct(Pipeline pipeline, Delivery next) {
        Job wrong = job("a", pipeline, order(night("a", 0, 4)));
        atOnce(wrong);
        atOnce(
                job("b", pipeline, order(night("a", 0, 4).corrected(40)).replacing(wrong.key())),
                job("c", pipeline, order(night("c", 0, 4).withAnotherRate()).replacing(wrong.key())));
        atOnce(job("next", pipeline, order(next)));
        atOnce(rollUp("month"));
    }

    private void retire() {
        Job old = job("a", Pipeline.SHIPMENTS, order(night("a", 0, 4)));
        atOnce(old, job("next", Pipeline.SHIPMENTS, order(night("next", 4, 6))));
        if (abandoned) {
            return;
        }
        Runnable retirement = trial.retirements.prepare(old.key());
        CompletableFuture<?> reader = begin(rollUp("during"));
        Wait.millis(random.nextInt(500));
        retirement.run();
        Wait.resultOf(reader);
        atOnce(rollUp("after"), old, job("again", Pipeline.SHIPMENTS, order(night("a", 0, 4))));
    }

    private void waitForADepot() {
        Delivery whole = night("a", 0, 4);
        atOnce(job("a", Pipeline.SHIPMENTS, order(whole.withoutOne()).expecting(whole)));
        atOnce(job("a", Pipeline.SHIPMENTS, order(whole).expecting(whole)));
    }

    private void atOnce(Job... jobs) {
        Stream.of(jobs).map(this::begin).toList().forEach(Wait::resultOf);
    }

    private CompletableFuture<?> begin(Job job) {
        Path input = job.pipeline() == Pipeline.ROLL_UP
                ? trial.input
                : deliveries.deliver(job.order().orElseThrow().delivery());
        return Wait.inBackground(() -> {
            if (goesOn.test(job, input)) {
                var _ = trial.clients.settle(job, input, trial.cluster.coordinators);
            } else {
                abandoned = true;
            }
        });
    }

    private Job rollUp(String key) {
        return job(key, Pipeline.ROLL_UP, order(night(key, 0, 0)));
    }

    private Job job(String key, Pipeline pipeline, Order order) {
        return Job.of(name + "-" + key, pipeline, order);
    }

    private Order order(Delivery delivery) {
        return new Order(name, delivery);
    }

    private Delivery night(String folder, int firstDepot, int endDepot) {
        return new Delivery(
                name + "/" + folder,
                IntStream.range(firstDepot, endDepot)
                        .mapToObj(index -> depot(index - firstDepot, index))
                        .toList(),
                7);
    }

    /** Every night's files have the same names. */
    private Delivery.Depot depot(int file, int index) {
        return new Delivery.Depot(
                "depots/" + file + ".csv",
                (number + 1) * SHIPMENTS_A_BOOK + (long) index * Delivery.Depot.SHIPMENTS,
                0);
    }
}
