/** Fixed pipelines whose output must equal stock DuckDB's: in one process, and on a cluster of real ones. */
package reckon.acceptance.sql;
