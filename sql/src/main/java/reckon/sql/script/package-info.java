/** A pipeline's statements, with their variables, macros and generated names. */
package reckon.sql.script;
