package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.faults.Wait.inBackground;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Clients with random nights: alone, in pairs that race, with cancellations, and while there is no majority. */
final class RandomClients {
    private enum Manner {
        ALONE,
        SAME_JOB_TWICE,
        TWO_NIGHTS_ONE_KEY,
        ONE_NIGHT_TWO_KEYS,
        CANCELLED
    }

    private record Errand(Job job, Manner manner, int delayMillis) {}

    private final Trial trial;
    private final Random random;
    private final String keyStart;
    /** As their clients were told. The history check holds that against the warehouse. */
    private final Set<String> published = ConcurrentHashMap.newKeySet();

    private int latecomers;

    RandomClients(Trial trial, Random random) {
        this(trial, random, "");
    }

    /** @param keyStart keeps their nights apart from those of other such clients */
    RandomClients(Trial trial, Random random, String keyStart) {
        this.keyStart = keyStart;
        this.trial = trial;
        this.random = random;
    }

    /** The result fails unless the night is published in the end, or has lost its key to a rival. */
    CompletableFuture<Void> begin(int night) {
        Job job = Job.of(keyStart + "night-" + night, anyOf(random, Pipeline.overInput()))
                .planned(anyOf(random, "auto", "auto", "naive"), anyOf(random, "auto", "stream", "keep", "durable"))
                .numbering(1 + random.nextInt(1000));
        Errand errand = new Errand(job, anyOf(random, Manner.values()), random.nextInt(4000));
        return CompletableFuture.allOf(inBackground(() -> settle(job)), inBackground(() -> interfere(errand)))
                .thenRun(() -> assertThat(published)
                        .as("%s or its twin is published", job.key())
                        .containsAnyOf(job.key(), twinOf(job).key()));
    }

    /** A new key, sent first to the coordinator that may still think it leads. It must be published in the end. */
    CompletableFuture<Void> beginLate(Node leader) {
        Job job = Job.of(keyStart + "late-" + latecomers++, Pipeline.RECEIPTS);
        List<Node> asked = Stream.concat(Stream.of(leader), trial.cluster.followersOf(leader).stream())
                .toList();
        return inBackground(() -> settle(job, asked))
                .thenRun(() -> assertThat(published).contains(job.key()));
    }

    private void interfere(Errand errand) {
        Job job = errand.job();
        switch (errand.manner()) {
            case ALONE -> {}
            case SAME_JOB_TWICE -> {
                Wait.millis(errand.delayMillis());
                settle(job);
            }
            case TWO_NIGHTS_ONE_KEY -> settle(job.named(job.key(), job.night() + "-rival"));
            case ONE_NIGHT_TWO_KEYS -> settle(twinOf(job));
            case CANCELLED -> {
                Wait.millis(errand.delayMillis());
                var _ = trial.clients.cancel(job.key());
            }
        }
    }

    private void settle(Job job) {
        settle(job, trial.cluster.coordinators);
    }

    private void settle(Job job, List<Node> asked) {
        if (trial.clients.settle(job, trial.input, asked)) {
            published.add(job.key());
        }
    }

    private static Job twinOf(Job job) {
        return job.named(job.key() + "-twin", job.night());
    }

    @SafeVarargs
    private static <T> T anyOf(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
