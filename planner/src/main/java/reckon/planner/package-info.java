/**
 * Turns a bound pipeline into stages, edges and rounds, without I/O. This package has what all parts share. Start reading
 * at {@code driver.Planner}.
 */
package reckon.planner;
