/** The text of a pipeline: its tokens, statements, names and macros. */
package reckon.sql.script;
