/** One test for each bug in the README's known issues. Each runs, and fails the build once its bug is gone. */
package reckon.acceptance.known;
