package reckon.transfer.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;

class PostgresUrlTest {
    @Test
    void theUrlGoesBeforeTheVariables() {
        Map<String, String> variables = Map.of("PGPASSWORD", "other", "PGPORT", "6432", "PGSSLMODE", "require");
        PostgresUrl url = new PostgresUrl("postgres://ann:a+b%40c@one,[::1]:5433/my%20books", variables);

        assertThat(url.forTheDriver()).isEqualTo("jdbc:postgresql://one:6432,[::1]:5433/my+books");
        assertThat(url.properties())
                .containsEntry("user", "ann")
                .containsEntry("password", "a+b@c")
                .containsEntry("sslmode", "require");
        assertThat(url).hasToString("postgresql://one:6432,[::1]:5433/my books");
    }

    @Test
    void theVariablesCanSayEverything() {
        assertThat(new PostgresUrl("postgresql://", Map.of("PGHOST", "erp", "PGUSER", "ann")))
                .hasToString("postgresql://erp:5432/ann");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://ann:hunter/2@erp/books",
                "postgresql://ann:a@hunter@erp/books",
                "postgresql://ann:hunter%@erp/books",
                "postgresql://ann:hunter/books",
                "postgresql://erp/books?pasword=hunter",
                "postgresql:///books?password=hunter",
                "jdbc:postgresql://erp/books?password=hunter"
            })
    void aWrongOneIsNotQuoted(String url) {
        assertThatThrownBy(() -> new PostgresUrl(url, Map.of()))
                .isInstanceOf(ReckonException.class)
                .hasMessageNotContaining("hunter");
    }

    @Test
    void aMessageThatQuotesArgumentsLosesTheirPasswords() {
        assertThat(PostgresUrl.withoutPasswords("Unmatched: 'postgres://ann:a@b/c@erp/books'"))
                .isEqualTo("Unmatched: 'postgres://ann:***@erp/books'");
        assertThat(PostgresUrl.withoutPasswords("postgresql://erp/books?password=x&sslmode=require"))
                .isEqualTo("postgresql://erp/books?password=***&sslmode=require");
        String plain = "postgresql://erp:5432/books: Key (mail)=(ann@example.org) already exists";
        assertThat(PostgresUrl.withoutPasswords(plain)).isEqualTo(plain);
    }
}
