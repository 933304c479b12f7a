/** Restates aggregates in forms that spread and give one result on any cluster. */
package reckon.planner.rewrite.aggregate;
