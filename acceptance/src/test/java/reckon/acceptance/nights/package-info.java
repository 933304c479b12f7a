/** Billing once, repeated keys and complete input, on real processes. */
package reckon.acceptance.nights;
