/** Adopts and forgets claims. */
package reckon.coordinator.index;
