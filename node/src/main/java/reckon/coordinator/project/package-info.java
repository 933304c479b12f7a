/** Projects: their routes, and the border that every request with a pipeline passes. */
package reckon.coordinator.project;
