/**
 * Turns a bound pipeline into stages, edges and rounds, without I/O. {@link reckon.planner.Planner} is the entry point:
 * it rewrites the pipeline, then cuts it into stages.
 */
package reckon.planner;
