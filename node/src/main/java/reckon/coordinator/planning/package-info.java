/** Plans a run for the workers and the history that are there now. */
package reckon.coordinator.planning;
