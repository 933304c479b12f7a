/** Rows as immutable columns of primitive arrays: moving, hashing, comparing, filtering, packing and routing them. */
package reckon.columns;
