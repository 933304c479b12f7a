package reckon.schedule.direct;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InquestTest {
    private static final int CHECKS = 30;

    @Test
    void findsAllChecksThatCanBeComputedInFewPlans() {
        for (int computable = 0; computable <= CHECKS; computable++) {
            Inquest inquest = Inquest.into("no number", false, CHECKS);
            int plans = 0;
            for (; !inquest.isOver(); plans++) {
                boolean isSound = inquest.trying() <= computable;
                inquest = inquest.after(isSound ? reportOf(inquest.trying()) : "another error", isSound);
            }
            assertThat(plans).isLessThanOrEqualTo(computable == CHECKS ? 1 : 6);
            assertThat(inquest.error())
                    .startsWith(computable == 0 ? "no number" : reportOf(computable))
                    .endsWith(computable == CHECKS ? "row" : "no number");
        }
    }

    @Test
    void thereIsNoneWithoutChecksOrAfterTheirOwnReport() {
        assertThat(Inquest.into("no number", false, 0).isOver()).isTrue();
        assertThat(Inquest.into(reportOf(1), true, CHECKS).isOver()).isTrue();
    }

    private static String reportOf(int line) {
        return "The check at line " + line + " found 1 row";
    }
}
