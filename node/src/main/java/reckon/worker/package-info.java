/** The worker process: the threads, disk and network around {@link reckon.exchange.WorkerCore} and the kernel. */
package reckon.worker;
