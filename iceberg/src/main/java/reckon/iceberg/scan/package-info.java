/** The metadata behind {@code iceberg_scan}: which snapshot, columns, files and deletes a table has. Workers need none of it. */
package reckon.iceberg.scan;
