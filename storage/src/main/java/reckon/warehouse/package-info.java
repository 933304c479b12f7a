/** Where output files wait, and how a committed run becomes visible as a whole. */
package reckon.warehouse;
