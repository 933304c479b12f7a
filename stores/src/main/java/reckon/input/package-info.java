/**
 * A run's input. At admission the {@link reckon.input.catalog.Catalog} asks each {@link reckon.input.site.InputSite} what it holds
 * and pins those files; in a task the {@link reckon.input.scan.Scanner} reads them, and fails if one is no longer the same.
 */
package reckon.input;
