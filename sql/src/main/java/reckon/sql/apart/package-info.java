/** Binds pipelines in processes of their own, since nothing else can limit what DuckDB takes as it binds. */
package reckon.sql.apart;
