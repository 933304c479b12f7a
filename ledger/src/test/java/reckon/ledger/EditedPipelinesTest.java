package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Retention;
import reckon.plan.Type;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/**
 * Two pipelines with shared names bill the same days, and are edited between nights. Their operator adopts or skips
 * only what a refusal names, and now and then skips a night of the pipeline's own. A night with an index must be refused exactly if its pipeline has billed that day.
 */
class EditedPipelinesTest {
    private static final int NIGHTS = 50;
    private static final int MOST_REFUSALS = 40;
    private static final Pattern NAMED_RUN =
            Pattern.compile("(?:--run |Run ')(\\w+-\\d+)(?:' (?=drew from)|(?!['\\d]))");

    private final List<String> story = new ArrayList<>();
    private final List<Amendment.Batch> amendments = new ArrayList<>();
    private final Map<String, Integer> dayOfRun = new TreeMap<>();
    private final List<String> unprotected = new ArrayList<>();
    private Scripted ledger = new Scripted("first");

    private record Pipeline(String name, List<String> tables, List<String> series, List<String> indexes) {
        /** @param indexStem the same for both pipelines if they may come over to each other's indexes */
        Pipeline edited(Random random, String indexStem) {
            return switch (random.nextInt(4)) {
                case 0, 1 -> new Pipeline(name, tables, series, edit(indexes, indexStem + random.nextInt(4), random));
                case 2 -> new Pipeline(name, tables, edit(series, "S" + random.nextInt(4), random), indexes);
                default -> new Pipeline(name, edit(tables, "t" + random.nextInt(4), random), series, indexes);
            };
        }

        /** Adds, renames or drops a name. */
        private static List<String> edit(List<String> names, String other, Random random) {
            List<String> edited = new ArrayList<>(names);
            int kind = names.isEmpty() ? 0 : random.nextInt(3);
            if (kind > 0) {
                edited.remove(random.nextInt(edited.size()));
            }
            if (kind < 2) {
                edited.add(other);
            }
            return edited.stream().distinct().sorted().toList();
        }

        boolean owns(String key) {
            return key.startsWith(name);
        }

        Amendment.Scope scope(String pattern) {
            return new Amendment.Scope(pattern, Lists.join(List.of("invoices"), tables), series, List.of(), indexes);
        }

        RunProfile billing(int day) {
            List<Claims> claims = Lists.map(indexes, index -> claims(index, name, day));
            IndexUse use = new IndexUse(claims, List.of(), series, List.of(), new Waivers(false, true));
            return new RunProfile(true, Lists.join(List.of("invoices"), tables), List.of(), null, null, use);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seasons", 84));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noDayIsBilledTwiceOrLeftUnbilled(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        // Two pipelines with one index are one pipeline, unless some name sets them apart.
        boolean shareIndexes = seed % 2 == 1;
        Map<String, Pipeline> pipelines = new HashMap<>();
        for (int night = 0; night < NIGHTS; night++) {
            String name = random.nextBoolean() ? "freight" : "fees";
            Pipeline last = pipelines.getOrDefault(name, new Pipeline(name, List.of(), List.of("S0"), List.of()));
            Pipeline edited = last;
            while (random.nextInt(5) < 2) {
                edited = edited.edited(random, shareIndexes ? "shared" : name);
            }
            Pipeline pipeline = shareIndexes
                    ? new Pipeline(name, Lists.join(edited.tables, List.of(name)), edited.series, edited.indexes)
                    : edited;
            String key = name + "-" + night;
            int day = random.nextInt(3) == 0 ? random.nextInt(night + 1) : night;
            story.add(key + " bills " + day + " with " + pipeline);

            String refusal = admitAsAdvised(key, pipeline, day, random);
            if (!pipeline.indexes.isEmpty()) {
                check(pipeline, day, refusal);
            }
            if (refusal.isEmpty() && end(key, pipeline, random.nextInt(12) == 0)) {
                dayOfRun.put(key, day);
                pipelines.put(name, edited);
            }
            switch (random.nextInt(15)) {
                case 0 -> recover();
                case 1 ->
                    dayOfRun.keySet().stream()
                            .skip(random.nextInt(dayOfRun.size() + 1))
                            .findFirst()
                            .ifPresent(this::forget);
                default -> {}
            }
        }
    }

    private void check(Pipeline pipeline, int day, String refusal) {
        List<String> earlier = dayOfRun.entrySet().stream()
                .filter(run -> pipeline.owns(run.getKey()) && run.getValue() == day)
                .map(Map.Entry::getKey)
                .toList();
        if (earlier.isEmpty()) {
            assertThat(refusal).as(() -> String.join("\n", story)).isEmpty();
        } else if (!unprotected.containsAll(earlier)) {
            assertThat(refusal).as(() -> String.join("\n", story)).contains("already claimed");
        }
    }

    /** Returns the refusal that no advice has mended, or nothing. */
    private String admitAsAdvised(String key, Pipeline pipeline, int day, Random random) {
        for (int tries = 0; ; tries++) {
            Reply reply = ledger.apply(ledger.admission(key, key, !pipeline.series.isEmpty(), pipeline.billing(day)));
            String refusal = reply instanceof Reply.Refused refused ? refused.message() : "";
            List<String> named = NAMED_RUN
                    .matcher(refusal)
                    .results()
                    .map(found -> found.group(1))
                    .distinct()
                    .toList();
            if (named.isEmpty() || pipeline.indexes.isEmpty() || tries == MOST_REFUSALS) {
                story.add("  " + (refusal.isEmpty() ? "admitted" : "refused"));
                return refusal;
            }
            story.add("  names " + named);
            for (String run : named) {
                if (!pipeline.owns(run)) {
                    boolean needsOne = indexes().needsAPattern(ledger.run(run), pipeline.indexes);
                    String pattern = random.nextBoolean() || needsOne ? run.replaceFirst("\\d+", "*") : null;
                    amend(indexes().skipsOf(ledger.run(run), pipeline.scope(pattern)));
                } else if (refusal.contains("have no claims") && random.nextInt(8) > 0) {
                    int billed = dayOfRun.getOrDefault(run, -1);
                    amend(Lists.map(
                            pipeline.indexes,
                            index -> new Amendment.Adopted(run, claims(index, pipeline.name, billed))));
                } else {
                    List<Amendment> skips = indexes().skipsOf(ledger.run(run), pipeline.scope(null));
                    if (skips.stream().anyMatch(Amendment.Skipped.class::isInstance)) {
                        unprotected.add(run);
                    }
                    amend(skips);
                }
            }
        }
    }

    /** Returns whether it is published. */
    private boolean end(String key, Pipeline pipeline, boolean isVoid) {
        String id = ledger.run(key).id();
        Execution execution = ledger.view().execution(id).orElseThrow();
        TreeMap<String, Long> drawn = new TreeMap<>();
        pipeline.series.forEach(series -> drawn.put(series, 1L));
        assertThat(ledger.apply(
                        new Command.Publish(id, 1, execution.number(), execution.series(), drawn, List.of(), "{}")))
                .isInstanceOf(Reply.Changed.class);
        var receipt = ledger.view().unpublished().getLast().receipt();
        ledger.receipts.add(isVoid ? receipt.with(Retention.VOID) : receipt);
        ledger.apply(
                isVoid
                        ? new Command.MarkVoid(id, new WarehouseMark("w", 1, story.size()), false)
                        : new Command.MarkPublished(id, null));
        story.add(isVoid ? "  void" : "  published");
        return !isVoid;
    }

    private void forget(String run) {
        story.add("forget " + run);
        unprotected.add(run);
        amend(Lists.map(indexes().heldBy(ledger.run(run)), claims -> new Amendment.Forgotten(run, claims.index())));
    }

    private void recover() {
        story.add("recover");
        Scripted rebuilt = new Scripted("ledger" + story.size());
        rebuilt.receipts.addAll(ledger.receipts);
        rebuilt.apply(new Command.CatchUp(ledger.receipts));
        rebuilt.apply(new Command.Amend(amendments, null));
        ledger = rebuilt;
    }

    private void amend(List<Amendment> changes) {
        if (!changes.isEmpty()) {
            amendments.add(new Amendment.Batch(1, amendments.size() + 1, changes));
            ledger.apply(new Command.Amend(List.of(amendments.getLast()), null));
        }
    }

    private Indexes indexes() {
        return ledger.view().published().indexes();
    }

    private static Claims claims(String index, String pipeline, int day) {
        return new Claims(
                index, List.of(new KeyColumn("day", Type.VARCHAR)), List.of(List.of(pipeline + " " + day)), null, 1);
    }
}
