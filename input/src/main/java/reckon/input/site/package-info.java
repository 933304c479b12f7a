/** Asks the machines that hold input what their files contain. */
package reckon.input.site;
