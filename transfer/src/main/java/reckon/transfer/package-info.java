/** What {@code extract} and {@code deliver} share. Both work in the client's process, so no node holds a database's password. */
package reckon.transfer;
