/** Restates unique indexes, claimed keys and adoptions as ordinary SQL. */
package reckon.sql.index;
