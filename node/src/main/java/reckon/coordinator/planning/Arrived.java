package reckon.coordinator.planning;

import java.util.List;
import java.util.SortedMap;
import reckon.input.delivery.InputFiles;
import reckon.plan.Source;

/**
 * What has arrived of a pipeline's input, pinned as a run would pin it.
 *
 * @param sources each with its stable scan, if it can have one
 * @param checksums by path, those that lie beside the files
 */
public record Arrived(List<Source> sources, SortedMap<String, String> checksums, InputFiles input) {}
