/** Times runs on a local cluster, with and without faults. */
package reckon.bench;
