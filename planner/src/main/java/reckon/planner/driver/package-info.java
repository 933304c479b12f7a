/** The planner's entry points, which run the rewrites in their order and then cut the pipeline into stages. */
package reckon.planner.driver;
