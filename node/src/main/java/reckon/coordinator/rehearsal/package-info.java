/** Plans a made-up night at the start, so that the first real one finds the code compiled. */
package reckon.coordinator.rehearsal;
