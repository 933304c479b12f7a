/** One test for each bug in docs/known-issues.md. Each runs, and fails the build once its bug is gone. */
package reckon.acceptance.known;
