/** Gives the scheduler its thread, clock and messages. */
package reckon.coordinator.running;
