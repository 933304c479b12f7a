/** What the ledger and the warehouse keep of a run: its plan, and what it has read. */
package reckon.coordinator.records;
