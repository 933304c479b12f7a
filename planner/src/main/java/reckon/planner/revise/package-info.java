/** Plans a running pipeline again, from the rows that its tasks have really made. */
package reckon.planner.revise;
