/** Whether the pinned files are the whole delivery, each once and at rest. */
package reckon.input.delivery;
