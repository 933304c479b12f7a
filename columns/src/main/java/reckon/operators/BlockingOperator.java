package reckon.operators;

import reckon.columns.Batch;
import reckon.columns.BatchStream;

/** Takes all of its input before it gives a row, and holds what it needs in memory. It ends once, in one of two ways. */
public interface BlockingOperator {
    void add(Batch batch);

    /** About the most heap that it would take to finish now. Cheap enough to ask after every batch. */
    long neededBytes();

    BatchStream finish();

    /** The rows that still matter, with the input's columns. With the unread input they give the same result. */
    BatchStream giveUp();
}
