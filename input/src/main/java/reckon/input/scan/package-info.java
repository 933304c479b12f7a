/** Reads the rows of a task's splits through its filters. */
package reckon.input.scan;
