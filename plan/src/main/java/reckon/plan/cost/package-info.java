/** The table of speeds, and what a cluster measures of them and of its losses. */
package reckon.plan.cost;
