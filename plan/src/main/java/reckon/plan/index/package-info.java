/** Unique indexes that hold across runs, and the keys that each run claims in them. */
package reckon.plan.index;
