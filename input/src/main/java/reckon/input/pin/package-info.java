/** Tells one version of a file from another. */
package reckon.input.pin;
