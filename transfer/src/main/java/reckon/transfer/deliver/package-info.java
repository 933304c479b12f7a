/** Hands a published run to a target, exactly once. */
package reckon.transfer.deliver;
