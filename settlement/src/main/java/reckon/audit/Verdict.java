package reckon.audit;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a check found. */
public record Verdict(String run, boolean right, List<Finding> findings) {
    public record Finding(String subject, String measure, String expected, String found) {
        public boolean holds() {
            return expected.equals(found);
        }

        private String text() {
            return holds()
                    ? "ok     %s, %s: %s".formatted(subject, measure, found)
                    : "WRONG  %s, %s: %s, expected %s".formatted(subject, measure, found, expected);
        }
    }

    static Verdict of(String run, List<Finding> findings) {
        return new Verdict(run, findings.stream().allMatch(Finding::holds), findings);
    }

    public Verdict with(Finding another) {
        return of(run, Stream.concat(findings.stream(), Stream.of(another)).toList());
    }

    public String text() {
        return run + ":\n" + findings.stream().map(Finding::text).collect(Collectors.joining("\n"))
                + (right ? "\nThe run is right." : "\nThe run is WRONG.");
    }
}
