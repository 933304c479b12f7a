package reckon.coordinator.planning;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import reckon.api.PipelineRequest;
import reckon.input.catalog.Catalog;
import reckon.input.format.FaultyFiles.Fault;
import reckon.input.store.Glob;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/**
 * Makes one refusal of all damaged and doubled files, with the options that leave them out. Admission stops at the first source
 * that has any, and looks for copies only among sound files, so the request is tried again without those that are known.
 */
final class Exclusions {
    private static final int MOST_TRIES = 8;
    private static final int MOST_NAMED = 1_000;

    private Exclusions() {}

    /**
     * The refusal itself, unless such files have caused it.
     *
     * @param attempt binds and pins a request to no effect, and tells of its catalog first
     */
    static ReckonException explain(
            ReckonException refusal,
            PipelineRequest request,
            Catalog refused,
            BiConsumer<PipelineRequest, Consumer<Catalog>> attempt) {
        List<Fault> faults = new ArrayList<>(refused.input().faultsBehind(refusal));
        for (int tries = 0, known = 0;
                tries < MOST_TRIES && known < faults.size() && faults.size() <= MOST_NAMED;
                tries++) {
            known = faults.size();
            List<Catalog> used = new ArrayList<>();
            try {
                attempt.accept(request.excluding(Lists.map(faults, fault -> Glob.escape(fault.path()))), used::add);
            } catch (ReckonException next) {
                used.forEach(catalog -> faults.addAll(catalog.input().faultsBehind(next)));
            }
        }
        return faults.isEmpty()
                ? refusal
                : new ReckonException(refusal.kind(), textOf(refusal, faults), refusal.getCause());
    }

    private static String textOf(ReckonException refusal, List<Fault> faults) {
        String lines = faults.size() == 1
                ? refusal.getMessage()
                : faults.size() + " files are damaged or doubled:"
                        + faults.stream()
                                .limit(MOST_NAMED)
                                .map(fault -> "\n  " + fault.message())
                                .collect(Collectors.joining());
        if (faults.size() > MOST_NAMED) {
            return lines + "\n  and " + (faults.size() - MOST_NAMED)
                    + " more\nTo run without them, give --exclude with a glob.";
        }
        return lines + "\nTo run without " + (faults.size() == 1 ? "it" : "them") + ", add"
                + faults.stream()
                        .map(fault -> " --exclude '" + Glob.escape(fault.path()).replace("'", "'\\''") + "'")
                        .collect(Collectors.joining());
    }
}
