/** Shows a run the standing claims, and adopts and forgets them. */
package reckon.coordinator.index;
