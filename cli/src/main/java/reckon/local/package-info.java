/** A cluster of processes on this machine. */
package reckon.local;
