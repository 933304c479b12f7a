/** Turns a request into a run in the ledger, or into a refusal. */
package reckon.coordinator.admission;
