/** Binds a pipeline's statements in order, and refuses those that cannot run. */
package reckon.sql.bind;
