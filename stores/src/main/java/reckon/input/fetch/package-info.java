/** Brings the bytes of objects before a scan needs them: which requests to make, and how many at once. */
package reckon.input.fetch;
