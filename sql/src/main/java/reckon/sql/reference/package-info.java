/** The unplanned run on one machine, and the comparison of two sets of outputs. */
package reckon.sql.reference;
