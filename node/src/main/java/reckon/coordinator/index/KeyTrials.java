package reckon.coordinator.index;

import static reckon.coordinator.index.AdoptionRequest.require;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import reckon.api.PipelineRequest;
import reckon.coordinator.index.ClaimBuilder.Scene;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Span;
import reckon.plan.TableOutline;
import reckon.sql.index.AdoptionSql;
import reckon.sql.index.AdoptionSql.Keys;

/** Where no record tells how a run went, computes its keys for each way, and requires that they agree. It blocks. */
record KeyTrials(ClaimBuilder builder, PipelineRequest request, Run run, ClaimBuilder.Target target) {
    private static final List<Integer> TRIED_MICROSECONDS = List.of(0, 538, 999);

    /**
     * @param keys the outline of a table of one row, which holds that row
     * @param fits whether it has the run's count of keys, and the tables that are left of it
     */
    private record Trial(Scene scene, List<Span> keys, boolean fits) {}

    /** The run was planned before, between or after the commits of the runs that were published while it was open. */
    Scene sceneOf(Keys keys, PastView past, Pipeline pipeline, Function<PastView, Scene> scenes) {
        List<Run> doubtful = past.doubtfulFor(pipeline);
        if (doubtful.isEmpty()) {
            return scenes.apply(past);
        }
        List<Trial> all = new ArrayList<>();
        for (int seen = doubtful.size(); seen >= 0; seen--) {
            all.add(trial(keys, scenes.apply(past.without(doubtful.subList(seen, doubtful.size())))));
        }
        List<Trial> possible = all.stream().anyMatch(Trial::fits) ? Lists.filter(all, Trial::fits) : all;
        require(
                agree(possible),
                ("The keys of run '%s' depend on whether it read '%s', which was published while it was open, and no"
                                + " record tells. In a copy of the SQL, put the keys of the runs that it read in place of"
                                + " the pattern under published/, and add --unverified.")
                        .formatted(run.key(), String.join("' and '", Lists.map(doubtful, Run::key))));
        return possible.getFirst().scene;
    }

    /** @param preambles the pipeline as it ran, so many microseconds after its admission */
    void requireSameWithinItsMillisecond(Keys keys, IntFunction<String> preambles, Scene scene) {
        require(
                agree(Lists.map(
                        TRIED_MICROSECONDS,
                        micros -> trial(new Keys(run.key(), preambles.apply(micros), keys.query()), scene))),
                ("The keys of run '%s' depend on the microseconds of now(), which releases before 0.14.0 did not keep."
                                + " It lay in the millisecond from %s, and from 0.14.0 on at its start. If you know the instant,"
                                + " write it in place of now() in a copy of the SQL. Otherwise use --from while the run has its tables, or --skip.")
                        .formatted(run.key(), Instant.ofEpochMilli(run.admittedAtMillis())));
    }

    private static boolean agree(List<Trial> trials) {
        return Lists.distinct(Lists.map(trials, Trial::keys)).size() == 1;
    }

    private Trial trial(Keys keys, Scene scene) {
        List<TableOutline> tables = new ArrayList<>(builder.tryOut(target, keys, request, scene));
        TableOutline found = Lists.filter(tables, table -> table.table().equals(AdoptionSql.FINGERPRINT))
                .getFirst();
        tables.remove(found);
        long count =
                Long.parseLong(Lists.filter(found.spans(), span -> span.column().equals(AdoptionSql.KEY_COUNT))
                        .getFirst()
                        .least());
        boolean hasItsCount = run.profile().use().claims().stream()
                .allMatch(own -> !own.index().equals(target.index()) || own.count() == count);
        return new Trial(
                scene, found.spans(), hasItsCount && tables.stream().allMatch(difference -> difference.rows() == 0));
    }
}
