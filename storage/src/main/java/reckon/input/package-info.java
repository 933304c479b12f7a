/**
 * A run's input. At admission the {@link reckon.input.Catalog} asks each {@link reckon.input.InputSite} what it holds
 * and pins those files; in a task the {@link reckon.input.Scanner} reads them, and fails if one is no longer the same.
 */
package reckon.input;
