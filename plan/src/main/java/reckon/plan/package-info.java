/** The typed plan: a bound pipeline, the stages that it is cut into, and what a task is given and reports. */
package reckon.plan;
