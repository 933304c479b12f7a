package reckon.input.types;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;

class WideningTest {
    /** Those of Iceberg's specification, but for decimals. */
    @ParameterizedTest
    @CsvSource({"INTEGER,BIGINT", "FLOAT,DOUBLE", "DATE,TIMESTAMP", "DATE,TIMESTAMP_NS"})
    void aTablesFieldTakesItsPromotionsAtAnyDepth(Kind from, Kind to) {
        assertThat(Widening.fitsField(Type.of(from), Type.of(to))).isTrue();
        assertThat(Widening.fitsField(nested(from), nested(to))).isTrue();
        assertThat(Widening.fitsField(nested(to), nested(from))).isFalse();
    }

    private static Type nested(Kind kind) {
        return Type.listOf(Types.struct(List.of("ends"), List.of(Type.of(kind))));
    }
}
