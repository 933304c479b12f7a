/** What a file format implements, and the records that it is given and gives. Start at {@link FileFormat}. */
package reckon.input.format;
