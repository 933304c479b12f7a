package reckon.schedule;

import java.nio.ByteBuffer;

/**
 * One stage's output, as proposed for agreement.
 *
 * @param name unique within the plan
 * @param choice for a choice, the id of each task's chosen attempt; else empty
 */
public record RoundItem(String name, long digest, byte[] choice) {
    static RoundItem of(String name, StageState stage) {
        ByteBuffer choice = ByteBuffer.allocate(stage.choice ? Long.BYTES * stage.tasks.size() : 0);
        if (stage.choice) {
            stage.tasks.forEach(task -> choice.putLong(Digests.resultOf(task).attempt()));
        }
        return new RoundItem(name, Digests.of(stage), choice.array());
    }

    long chosenAttempt(int task) {
        return ByteBuffer.wrap(choice).getLong(Long.BYTES * task);
    }
}
