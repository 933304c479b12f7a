/** Decides which of the ledger's runs the scheduler runs, and what follows when an execution ends or comes too late. */
package reckon.schedule.direct;
