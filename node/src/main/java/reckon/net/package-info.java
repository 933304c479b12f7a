/** Messages between nodes, over TCP with mutual TLS. */
package reckon.net;
