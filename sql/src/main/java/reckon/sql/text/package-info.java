/** SQL as tokens, and edits of them. It asks no database. */
package reckon.sql.text;
