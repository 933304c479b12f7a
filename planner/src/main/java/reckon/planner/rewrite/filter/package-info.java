/** Drops rows as early as that is right. */
package reckon.planner.rewrite.filter;
