/** The ledger replicated by Apache Ratis, and the rules by which a restarted member may take part again. */
package reckon.raft;
