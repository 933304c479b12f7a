/** The coordinator process: it admits runs, drives the scheduler while it leads, and publishes. */
package reckon.coordinator;
