/** The commands, one class each. */
package reckon.cli;
