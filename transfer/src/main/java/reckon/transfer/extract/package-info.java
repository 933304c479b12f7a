/** Copies one snapshot of PostgreSQL tables to Parquet. */
package reckon.transfer.extract;
