/** Has idle workers store the rows of files that have arrived, ahead of their night. It uses no key, and nothing of it is in the ledger. */
package reckon.coordinator.prepare;
