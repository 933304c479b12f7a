/**
 * DuckDB through its C API: batches go in through a table function and come out of streaming results, a whole vector
 * at a time. {@link reckon.duck.Database} is the entry point.
 */
package reckon.duck;
