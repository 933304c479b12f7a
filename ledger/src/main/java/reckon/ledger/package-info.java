/** The record of runs and series, as a state machine without I/O, clock or randomness. */
package reckon.ledger;
