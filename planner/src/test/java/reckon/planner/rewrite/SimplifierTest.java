package reckon.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

class SimplifierTest {
    private static final Expr A = new Column(1, "a", Type.BOOLEAN).ref();
    private static final Expr B = new Column(2, "b", Type.BOOLEAN).ref();
    private static final Expr C = new Column(3, "c", Type.BOOLEAN).ref();
    private static final Expr RAISING = new Expr.Cast(new Column(4, "text", Type.VARCHAR).ref(), Type.BOOLEAN, false);

    private static Expr eitherWith(Expr common) {
        return Expr.or(List.of(Expr.and(List.of(A, common)), Expr.and(List.of(B, common))));
    }

    @Test
    void aCommonTermIsFactoredOut() {
        assertThat(Simplifier.simplify(eitherWith(C))).isEqualTo(Expr.and(List.of(C, Expr.or(List.of(A, B)))));
    }

    @Test
    void oneThatCanRaiseStaysBehindItsGuards() {
        assertThat(Simplifier.simplify(eitherWith(RAISING))).isEqualTo(eitherWith(RAISING));
    }

    @Test
    void twoDrawsStayTwo() {
        Expr draw = new Expr.Call("coin", List.of(), Type.BOOLEAN, true);
        assertThat(Simplifier.simplify(Expr.and(List.of(draw, draw)))).isEqualTo(Expr.and(List.of(draw, draw)));
    }
}
