/**
 * A read-only Iceberg REST catalog of the published runs. {@link reckon.iceberg.catalog.Namespaces} keeps a history of
 * snapshots in step with the ledger, and {@link reckon.iceberg.catalog.RestCatalog} answers from it.
 */
package reckon.iceberg.catalog;
