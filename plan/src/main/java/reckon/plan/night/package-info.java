/** What tells one night from another: a sample of its rows for a new key, and hashes of its bytes for a repeated one. */
package reckon.plan.night;
