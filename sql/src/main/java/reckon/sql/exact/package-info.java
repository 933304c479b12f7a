/** The arithmetic of rounded formulas: exact fractions, and what is left to do with a DOUBLE. It knows no SQL. */
package reckon.sql.exact;
