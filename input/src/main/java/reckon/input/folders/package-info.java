/** The columns that folders such as {@code day=2027-01-04} give, and the search for such folders. */
package reckon.input.folders;
