/** What a run has counted, and what a revised plan takes over from the one before it. */
package reckon.plan.revise;
