/** What the ledger and the warehouse keep of a run for good. */
package reckon.plan.published;
