/** Finds out whether published runs are still as they were written. Only workers read their bytes. */
package reckon.coordinator.checks;
