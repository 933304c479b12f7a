package reckon.schedule;

import reckon.protocol.Message;
import reckon.protocol.WorkerInfo;

/** Those of a scheduler's {@link Effects} that concern no run's fate. */
public interface Surroundings {
    /** On the control lane, best effort. */
    void send(String address, Message message);

    /** Makes a run's encoded plan safe to pass through workers. One that no worker decodes needs nothing. */
    default byte[] seal(String run, byte[] work) {
        return work;
    }

    /** Most workers reach another coordinator, but not this leader. It carries on until it is deposed. */
    void handOver(String reason);

    /** A worker is gone or silent, and had not said that it would leave. */
    default void lost(WorkerInfo worker) {}

    /** For the log: a worker came or went, or an attempt failed or was copied. */
    default void note(String text) {}
}
