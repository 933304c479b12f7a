/** What a plan does and why, as text for an analyst and as JSON for programs. */
package reckon.planner.explain;
