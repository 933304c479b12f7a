/** Names columns, and drops those that nothing reads. */
package reckon.planner.rewrite.column;
