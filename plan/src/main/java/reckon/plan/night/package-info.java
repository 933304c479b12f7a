/** What a repeat of a key is compared with: hashes of its run's request, and of the bytes that it read. */
package reckon.plan.night;
