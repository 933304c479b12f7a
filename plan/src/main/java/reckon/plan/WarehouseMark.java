package reckon.plan;

/**
 * One entry of one warehouse's logbook. Whoever sees it sees that warehouse, and no older copy. It is a stored format.
 *
 * @param epoch rises whenever a ledger takes the warehouse over
 * @param entry from 1
 */
public record WarehouseMark(String warehouseId, long epoch, long entry) {}
