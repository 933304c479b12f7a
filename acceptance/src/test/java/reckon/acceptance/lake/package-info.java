/** Iceberg, with real Spark and pyiceberg on the other side. */
package reckon.acceptance.lake;
