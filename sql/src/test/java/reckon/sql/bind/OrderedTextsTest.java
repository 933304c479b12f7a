package reckon.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Type;

class OrderedTextsTest {
    private static final Rel TABLE = new Rel.Values(
            List.of(
                    new Column(0, "id", Type.BIGINT),
                    new Column(1, "d", Type.VARCHAR),
                    new Column(2, "name", Type.VARCHAR)),
            List.of());

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM r WHERE x < 3) SELECT x, d FROM r JOIN t ON id = x => ``
            SELECT d FROM t WHERE id > 1 ORDER BY name LIMIT 5 PERCENT => name
            SELECT arg_max(d, name), max(TRY_CAST(d AS INT)), min(length(d)) FROM t => name
            SELECT d, rank() OVER (PARTITION BY d ORDER BY id) FROM t WHERE d <> 'n/a' => ``
            SELECT max(CASE WHEN d = 'n/a' THEN name END) FROM t GROUP BY d => name
            SELECT max(e) FROM (SELECT name, d AS e FROM t) => d
            SELECT * FROM t ORDER BY ALL => d name
            SELECT a.name FROM t a JOIN t b ON a.id = b.id AND a.d < b.d => d
            SELECT a.name FROM t a LEFT JOIN t b ON a.id = b.id OR b.d > '5' => d
            SELECT name FROM t a WHERE EXISTS (FROM t b WHERE b.id = a.id AND a.d > '5') => d
            SELECT rank() OVER (ORDER BY x) FROM (SELECT 'a' AS x UNION ALL SELECT trim(d) FROM t) => d
            SELECT list_filter([d], x -> x > '5'), list_transform([name], x -> x || 'a') FROM t => d
            SELECT min(x) FROM t, unnest([d]) u(x) => d
            SELECT DISTINCT ON (id) name FROM t ORDER BY d => d
            WITH RECURSIVE r(x, y) AS (SELECT '', '' UNION SELECT y, d FROM r, t WHERE x < '5') FROM r => d
            """)
    void aColumnIsFollowedToWhereItIsOrdered(String query, String ordered) {
        Rel.Opaque statement = new Rel.Opaque(query, List.of("t"), List.of(TABLE), List.of(), false, "");
        assertThat(String.join(
                        " ",
                        OrderedTexts.in(statement).stream().map(Column::name).toList()))
                .isEqualTo(ordered);
    }
}
