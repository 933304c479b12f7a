package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.NotLeaderException;
import reckon.ledger.Command;
import reckon.ledger.Token;
import reckon.plan.TokenRole;

/** A leader without a majority cannot know which tokens its successor has made or revoked. */
class DeposedLeadersTokensTest {
    @Test
    void aLeaderWithoutAMajorityJudgesNoToken(@TempDir Path folder) throws Exception {
        String known = "a".repeat(64);
        String newer = "b".repeat(64);
        TokenApi tokens;
        try (Keeper keeper = Keeper.founding(folder, folder.resolve("warehouse"))) {
            assertThat(keeper.problem()).isEmpty();
            keeper.majority.require(new Command.Grant(new Token("early", TokenRole.READER, known, 0, false)));
            tokens = new TokenApi(
                    keeper.majority,
                    "unused",
                    () -> new Leadership(keeper.publisher, null, null, null, null, null, null, null, null));
            assertThat(tokens.holderOf(known)).isPresent();
            assertThat(tokens.holderOf(newer)).isEmpty();
        }

        assertNotJudged(tokens, known);
        assertNotJudged(tokens, newer);
    }

    private static void assertNotJudged(TokenApi tokens, String sha256) {
        assertThatThrownBy(() -> tokens.holderOf(sha256)).isInstanceOf(NotLeaderException.class);
    }
}
