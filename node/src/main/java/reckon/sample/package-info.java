/** Answers the planner's questions from a few thousand rows of each source. */
package reckon.sample;
