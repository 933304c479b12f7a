package reckon.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;

class AddressTest {
    @Test
    void portFollowsTheLastColon() {
        assertThat(Address.parse("[::1]:65535")).isEqualTo(new Address("[::1]", 65535));
    }

    @ParameterizedTest
    @ValueSource(strings = {"host", ":7000", "host:", "host:-1", "host:65536"})
    void anythingElseIsRefusedByName(String text) {
        assertThatThrownBy(() -> Address.parse(text))
                .isInstanceOf(ReckonException.class)
                .hasMessageContaining(text);
    }
}
