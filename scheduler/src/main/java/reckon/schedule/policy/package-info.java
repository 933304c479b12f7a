/**
 * The scheduler's judgement, apart from its bookkeeping. Nothing here can see a run, and nothing here can make a result
 * wrong: a bad decision only costs time.
 *
 * <p>{@link reckon.schedule.policy.Estimate} says when an attempt will end, and work stealing and speculation read it. The
 * failure detector, the link judge and the exclusions say which workers to do without.
 */
package reckon.schedule.policy;
