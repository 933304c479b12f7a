/** Finds the rows in which two runs differ. */
package reckon.coordinator.compare;
