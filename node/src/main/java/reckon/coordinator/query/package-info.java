/** Answers a SELECT by a trial, and hands out its result. */
package reckon.coordinator.query;
