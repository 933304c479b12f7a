/**
 * Random pipelines over awkward data, planned in random ways and compared with stock DuckDB. A seed decides the data,
 * the pipeline and the settings.
 */
package reckon.acceptance.fuzz;
