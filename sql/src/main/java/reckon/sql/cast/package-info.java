/** Keeps casts and comparisons from dropping a part of a value. */
package reckon.sql.cast;
