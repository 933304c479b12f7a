/** Delivers runs into the tables of an Iceberg REST catalog, through Iceberg's own client. */
package reckon.transfer.lake;
