/** Decides which steps are computed once, for each reader, or not at all. */
package reckon.planner.rewrite.view;
