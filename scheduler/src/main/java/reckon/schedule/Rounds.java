package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.StagePlan;

/** Proposes each round when its stages are complete. An item that is rejected is proposed again without the others. */
final class Rounds {
    private final Run run;
    private final Lineage lineage;
    private final Map<String, StageState> stageOf = new HashMap<>();
    /** For each round, the names of the items that are neither proposed nor accepted. */
    private final List<List<String>> open = new ArrayList<>();

    private final Map<String, List<String>> roundOf = new HashMap<>();

    Rounds(Run run, Lineage lineage) {
        this.run = run;
        this.lineage = lineage;
        for (StagePlan.Round round : run.request.plan().rounds()) {
            List<String> names = new ArrayList<>();
            for (StagePlan.Agreement agreement : round.items()) {
                String name = round.id() + "." + names.size() + " " + agreement.name();
                StageState stage = run.stages.get(agreement.stage());
                stage.items++;
                stage.choice |= agreement.choice();
                names.add(name);
                stageOf.put(name, stage);
                roundOf.put(name, names);
            }
            open.add(names);
        }
        for (RoundItem item : run.request.agreed()) {
            propose(item);
            accept(item.name());
        }
        run.rounds = (int) open.stream().filter(List::isEmpty).count();
    }

    void proposeReady() {
        for (int round = 0; round < open.size(); round++) {
            List<String> names = open.get(round);
            if (!names.isEmpty()
                    && names.stream().allMatch(name -> stageOf(name).isComplete())) {
                List<RoundItem> items = names.stream()
                        .map(name -> RoundItem.of(name, stageOf(name)))
                        .toList();
                items.forEach(this::propose);
                run.rounds++;
                run.effects.propose(run.request.runId(), run.request.execution(), round, items);
            }
        }
    }

    private void propose(RoundItem item) {
        StageState stage = stageOf(item.name());
        stage.item = item;
        stage.proposedItems++;
        roundOf(item.name()).remove(item.name());
    }

    private void accept(String name) {
        RoundItem item = Objects.requireNonNull(stageOf(name).item);
        stageOf(name).accepted.add(new RoundItem(name, item.digest(), item.choice()));
    }

    void decided(List<String> accepted, List<String> rejected) {
        accepted.forEach(this::accept);
        for (String name : rejected) {
            StageState stage = stageOf(name);
            roundOf(name).add(name);
            if (--stage.proposedItems == 0) {
                stage.item = null;
                if (stage.choice) {
                    lineage.reopenChoices(stage);
                }
            }
        }
    }

    private StageState stageOf(String item) {
        return Objects.requireNonNull(stageOf.get(item), item);
    }

    private List<String> roundOf(String item) {
        return Objects.requireNonNull(roundOf.get(item), item);
    }
}
