package reckon.acceptance.files;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import reckon.api.ApiJson;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one run of a case must give. A case's file has one or more runs, and comments above the first:
 *
 * <pre>
 * # What the case is about.
 * == run {"variables": {"night": "1"}}     further fields of the HTTP request, if any; "file" names another pipeline
 * == table t
 * id BIGINT|amount DECIMAL(12,2)           the columns, then the rows as ORDER BY ALL sorts them; instants in UTC
 * 1|NULL
 * == run
 * == error
 * a.csv                                    each line is a part of the message
 * </pre>
 */
record Expectations(ObjectNode request, SequencedMap<String, List<String>> tables, List<String> error) {
    static List<Expectations> parse(List<String> lines) {
        List<Expectations> runs = new ArrayList<>();
        List<String> section = new ArrayList<>();
        for (String line : lines) {
            if (line.startsWith("== run")) {
                String fields = line.substring("== run".length());
                runs.add(new Expectations(
                        (ObjectNode) ApiJson.MAPPER.readTree(fields.isBlank() ? "{}" : fields),
                        new LinkedHashMap<>(),
                        new ArrayList<>()));
            } else if (line.startsWith("== table ")) {
                section = new ArrayList<>();
                runs.getLast().tables.put(line.substring("== table ".length()), section);
            } else if (line.equals("== error")) {
                section = runs.getLast().error;
            } else {
                section.add(line);
            }
        }
        if (runs.isEmpty() || runs.stream().anyMatch(run -> run.tables.isEmpty() == run.error.isEmpty())) {
            throw new IllegalArgumentException("Each run must expect tables or an error");
        }
        return runs;
    }
}
