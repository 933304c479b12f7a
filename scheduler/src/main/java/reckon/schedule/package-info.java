/** The leader's side of a run, as a state machine without I/O or a clock: place, steal, copy, recover. */
package reckon.schedule;
