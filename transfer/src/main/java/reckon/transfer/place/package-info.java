/** A folder or prefix that is written once, by one of any number of attempts. */
package reckon.transfer.place;
