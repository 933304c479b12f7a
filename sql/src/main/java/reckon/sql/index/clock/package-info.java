/** Follows the clock through a pipeline, to refuse keys that change with the instant of the run. */
package reckon.sql.index.clock;
