package reckon.simulator;

import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/**
 * What befalls one of a coordinator's requests to the warehouse. It can take effect after its failure has been reported.
 *
 * @param effectSeconds until it takes effect, or {@link #NEVER}
 * @param failure what is reported in place of the answer
 * @param replySeconds until the answer, from the effect; until a failure, from the request
 */
record Passage(double effectSeconds, @Nullable ReckonException failure, double replySeconds) {
    static final double NEVER = -1;
    static final Passage PROMPT = new Passage(0, null, 0);
}
