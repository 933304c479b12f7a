/** The tables and claims of earlier runs, as sources. */
package reckon.input.published;
