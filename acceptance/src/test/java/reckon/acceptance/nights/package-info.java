/** What makes a night the same, and an input complete, on real processes. */
package reckon.acceptance.nights;
