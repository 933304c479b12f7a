/**
 * The real scheduler, worker core and ledger state machine over a virtual clock, network and disk. Tasks and Raft are
 * models. A seed replays a run.
 */
package reckon.simulator;
