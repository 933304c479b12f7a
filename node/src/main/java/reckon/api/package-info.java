/** The HTTP API of the coordinators: its records, and the server that carries them. */
package reckon.api;
