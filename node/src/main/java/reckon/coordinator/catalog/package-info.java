/** Serves the published runs as Iceberg tables. */
package reckon.coordinator.catalog;
