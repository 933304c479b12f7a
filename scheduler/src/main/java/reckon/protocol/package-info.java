/** What the leader and the workers say to each other, and the placement that both derive from it. */
package reckon.protocol;
