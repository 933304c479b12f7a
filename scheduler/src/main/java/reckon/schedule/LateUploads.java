package reckon.schedule;

import java.util.Comparator;
import java.util.List;
import reckon.protocol.Order;
import reckon.schedule.policy.StoreLoad;

/** Once the store has room, lets the attempts that have been storing longest send their files a second time. */
final class LateUploads {
    private LateUploads() {}

    static void hurry(Run run) {
        List<Attempt> storing = run.live.stream()
                .filter(Attempt::isStoring)
                .sorted(Comparator.comparingLong(attempt -> attempt.storingMillis))
                .toList();
        int[] byStage = new int[run.stages.size()];
        storing.forEach(attempt -> byStage[attempt.task.stage.id]++);
        if (!run.stages.stream().allMatch(stage -> stage.storeLoad.leavesRoom(byStage[stage.id], run.now))) {
            return;
        }
        storing.stream()
                .filter(attempt -> attempt.task.stage.storeLoad.isLate(run.now - attempt.storingMillis))
                .limit(StoreLoad.mostRepeats(run.members.aliveCount()))
                .filter(attempt -> !attempt.hurried)
                .forEach(attempt -> {
                    attempt.hurried = true;
                    run.members.send(attempt.member, new Order.Hurry(run.name, attempt.id));
                });
    }
}
