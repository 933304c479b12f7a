/** What admission has found out about versions of files, as stored work. */
package reckon.input.facts;
