/** Checks that every drawn number reaches an output. */
package reckon.planner.rewrite.numbering;
