/** Lets the leader survey and sample input that lies on the workers' own disks. */
package reckon.site;
