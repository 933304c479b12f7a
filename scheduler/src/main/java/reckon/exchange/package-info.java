/**
 * A worker's side of a run, as a state machine without I/O or a clock. Finished attempts push their blocks to the homes
 * of their consumers, and a consumer pulls what it lacks. Push is only a prefetch, so stealing, copies and recovery are
 * all the same pull.
 */
package reckon.exchange;
