package reckon.planner.stage;

import java.util.Locale;
import reckon.plan.Rel;

/** What an operator needs from other workers before it can give a row. */
public enum OperatorClass {
    /** Nothing: it streams. */
    FREE,
    /** The end marks of its own producers. */
    SEALED,
    /** One value that all workers use. */
    AGREED;

    public static OperatorClass of(Rel operator) {
        if (Operands.makesChoice(operator)) {
            return AGREED;
        }
        return switch (operator) {
            case Rel.Scan _, Rel.Values _, Rel.Read _, Rel.Receive _ -> FREE;
            case Rel.Filter _, Rel.Project _, Rel.Union _, Rel.Unnest _, Rel.Lookup _, Rel.Sample _ -> FREE;
            case Rel.Join join -> join.kind() == Rel.JoinKind.INNER ? FREE : SEALED;
            case Rel.Aggregate aggregate -> aggregate.keys().isEmpty() ? AGREED : SEALED;
            case Rel.Window window -> window.keys().isEmpty() ? AGREED : SEALED;
            case Rel.Dedup _, Rel.Limit _, Rel.Opaque _, Rel.SieveBits _, Rel.Sieve _ -> SEALED;
            case Rel.Numbering _, Rel.AssignRange _ -> AGREED;
        };
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
