/** SQL in and out. Here are the quoting, limits and refusals that all its layers share; docs/code.md lists the layers. */
package reckon.sql;
