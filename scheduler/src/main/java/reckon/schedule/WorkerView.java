package reckon.schedule;

import reckon.protocol.WorkerInfo;

/** @param attempts those that it is running or about to run */
public record WorkerView(WorkerInfo worker, boolean alive, int attempts) {}
