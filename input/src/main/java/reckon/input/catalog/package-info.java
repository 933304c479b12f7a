/** Settles a run's files and columns at admission, and checks that its delivery is whole. */
package reckon.input.catalog;
