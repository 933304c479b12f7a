/** Finished tasks on the shelf: their names, and the form in which workers and the leader store them. */
package reckon.checkpoint;
