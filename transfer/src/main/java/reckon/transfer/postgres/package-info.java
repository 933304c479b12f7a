/** Connections to PostgreSQL, and its types. */
package reckon.transfer.postgres;
