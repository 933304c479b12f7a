/** SQL in and out: binds a pipeline file into a plan, writes plans back as SQL, and runs the reference. */
package reckon.sql;
