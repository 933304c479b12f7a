/** Input files that engines are apt to misread, each with its right result. */
package reckon.acceptance.files;
