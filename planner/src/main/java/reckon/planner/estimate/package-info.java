/** Rows, widths and key counts of any operator, from file footers and samples. They steer cost, never results. */
package reckon.planner.estimate;
