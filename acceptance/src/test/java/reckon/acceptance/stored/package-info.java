/** Stored work is only a shortcut: whatever happens to the files, the pipeline and the shelf, a run gives the same. */
package reckon.acceptance.stored;
