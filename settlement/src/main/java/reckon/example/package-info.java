/** The settlement example and its generated nights, for the demo and the benchmark. The engine knows none of it. */
package reckon.example;
