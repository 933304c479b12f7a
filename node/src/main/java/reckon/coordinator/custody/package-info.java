/** Keeps the ledger and its warehouse in step, and recovers the one from the other. */
package reckon.coordinator.custody;
