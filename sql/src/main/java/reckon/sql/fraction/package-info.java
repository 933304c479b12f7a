/** Exact cents: carries the fraction of each quotient through a bound plan, and finds the uses of one that has lost it. */
package reckon.sql.fraction;
