/** The logical half of the planner: passes that make a pipeline deterministic, and rules that make it cheap. */
package reckon.planner.rewrite;
