/** Commits runs, makes them visible and retires them. */
package reckon.coordinator.commit;
