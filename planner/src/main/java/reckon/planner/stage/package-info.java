/**
 * The physical half of the planner. {@code Placement} decides where each operator runs and puts exchanges between
 * them, which gives a graph of nodes. {@code StageCutter} groups the nodes into stages, {@code StageWriter} writes
 * those out, and {@code Rounds} and {@code EdgePrices} finish the plan.
 */
package reckon.planner.stage;
