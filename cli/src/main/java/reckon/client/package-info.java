/** A client of the HTTP API that follows the leader. */
package reckon.client;
