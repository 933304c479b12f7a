/** Orders joins and narrows what they carry. */
package reckon.planner.rewrite.join;
