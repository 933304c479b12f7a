/** Keeps a worker out of the cluster for as long as it does not see the leader's warehouse. */
package reckon.gate;
