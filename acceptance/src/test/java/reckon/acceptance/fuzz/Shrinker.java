package reckon.acceptance.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Looks for fewer statements and fewer rules that still show a fault. */
final class Shrinker {
    private static final String GAP = "would have a gap";

    private final Judge judge;
    private final Setting other;
    private RandomPipeline pipeline;
    private Setting setting;
    private Judge.Verdict verdict;

    Shrinker(Judge judge, RandomPipeline pipeline, Setting setting, Setting other, Judge.Verdict verdict) {
        this.judge = judge;
        this.pipeline = pipeline;
        this.setting = setting;
        this.other = other;
        this.verdict = verdict;
    }

    String reproduction() {
        if (verdict.outcome() == Judge.Outcome.ENGINE_FAILS) {
            adopt(pipeline, other);
        }
        for (String query : pipeline.queries()) {
            if (adopt(pipeline.with(alone(query)), setting)) {
                break;
            }
        }
        for (int i = pipeline.statements().size() - 1; i >= 0; i--) {
            List<String> fewer = new ArrayList<>(pipeline.statements());
            fewer.remove(i);
            if (fewer.stream().anyMatch(statement -> statement.startsWith("CREATE TABLE"))) {
                adopt(pipeline.with(fewer), setting);
            }
        }
        for (int i = setting.plainer().size() - 1; i >= 0; i--) {
            adopt(pipeline, setting.plainer().get(i));
        }
        // Leaves the engine with this plan as its last.
        adopt(pipeline, setting);
        return verdict.detail() + "\n" + pipeline.sql() + "\nwith " + setting
                + (pipeline.leavesChoices() ? "\nagainst " + other : "");
    }

    /** The query as an output, after the statements that it needs. */
    private List<String> alone(String query) {
        List<String> needed = new ArrayList<>(List.of("CREATE TABLE result AS " + query));
        for (String statement : pipeline.statements().reversed()) {
            String name = statement.substring(0, statement.indexOf(" AS ")).replaceAll(".* ", "");
            if (Pattern.compile("\\b" + name + "\\b")
                    .matcher(String.join(" ", needed))
                    .find()) {
                needed.addFirst(statement);
            }
        }
        return needed;
    }

    private boolean adopt(RandomPipeline smaller, Setting plainer) {
        Judge.Verdict found =
                judge.judge(smaller, plainer, verdict.outcome() == Judge.Outcome.DIFFERS ? other : plainer);
        // Without one of its outputs, a pipeline may rightly fail for a gap in its numbers.
        if (found.outcome() != verdict.outcome()
                || found.detail().contains(GAP) != verdict.detail().contains(GAP)) {
            return false;
        }
        pipeline = smaller;
        setting = plainer;
        verdict = found;
        return true;
    }
}
