/**
 * Checks a published settlement of any size against its input, with stock DuckDB on many machines. It belongs to the
 * example, and uses none of the engine's plans, operators, readers or exchange. Its SQL is in
 * {@code examples/settlement/audit}.
 */
package reckon.audit;
