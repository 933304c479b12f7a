package reckon.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.plan.Format;
import reckon.plan.SourceSpec;

class RemoteSitesTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSurveyLastsWhileItAdvancesAndNoLonger() {
        AtomicLong clockNanos = new AtomicLong();
        List<SiteMessage> sent = new ArrayList<>();
        RemoteSites sites =
                new RemoteSites((_, message) -> sent.add(message), "", Duration.ofSeconds(1), clockNanos::get);
        var request = new SurveyRequest("/in", new SourceSpec.Files(Format.PARQUET, List.of("*"), new TreeMap<>()));
        var advancing = sites.at("a", 1, _ -> true).survey(List.of(request));
        var stuck = sites.at("b", 1, _ -> true).survey(List.of(request));
        for (int sign = 0; sign < 40; sign++) {
            sites.onMessage(new SiteMessage.Advancing(sent.getFirst().id()));
            clockNanos.addAndGet(Duration.ofMillis(40).toNanos());
        }
        assertThat(stuck.join()).isEmpty();
        assertThat(advancing).failsWithin(Duration.ofMillis(200)).withThrowableOfType(TimeoutException.class);
        clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(advancing.join()).isEmpty();
    }
}
