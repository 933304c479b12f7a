/** Lists and reads the bytes of folders and buckets. */
package reckon.input.store;
