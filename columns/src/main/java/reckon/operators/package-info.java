/**
 * The operators that Java runs itself: those that order, choose and number rows. Each takes batches with the columns
 * of its plan node's input, and gives what DuckDB would give.
 */
package reckon.operators;
