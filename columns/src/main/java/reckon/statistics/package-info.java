/** Sums, variances and other statistics of DOUBLE, in states whose results have the same bits in any order of the rows. */
package reckon.statistics;
