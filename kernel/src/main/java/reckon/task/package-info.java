/**
 * Runs one task of a stage on the calling thread: Java operators where they are faster, and DuckDB for the rest.
 * {@link reckon.task.Kernel} is the entry point.
 */
package reckon.task;
