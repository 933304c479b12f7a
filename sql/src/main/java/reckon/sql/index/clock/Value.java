package reckon.sql.index.clock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;

/**
 * A column or expression, and the forms that it can have. They are worked out on demand, so only what a key reads is
 * judged. A path leads into a nested value, by positions of fields and by {@link #ELEMENT} and {@link #LENGTH}.
 */
final class Value {
    static final int ELEMENT = -1;
    static final int LENGTH = -2;
    static final int MOST_FORMS = 256;

    private final Function<List<Integer>, List<Form>> rule;
    private final Map<List<Integer>, List<Form>> known = new HashMap<>();

    Value(Function<List<Integer>, List<Form>> rule) {
        this.rule = rule;
    }

    static Value of(Form form) {
        return new Value(_ -> List.of(form));
    }

    static Value input() {
        return of(Form.INPUT);
    }

    static Value anyOf(List<Value> values) {
        return new Value(
                path -> values.stream().flatMap(each -> each.at(path).stream()).toList());
    }

    List<Form> whole() {
        return at(List.of());
    }

    List<Form> at(List<Integer> path) {
        PlanningThread.checkpoint();
        List<Form> forms = known.get(path);
        if (forms == null) {
            forms = Lists.distinct(rule.apply(path));
            if (forms.size() > MOST_FORMS) {
                forms = List.of(forms.stream().anyMatch(Form::readsTheClock) ? Form.UNSTEADY : Form.INPUT);
            }
            known.put(path, forms);
        }
        return forms;
    }

    Value part(int step) {
        return new Value(path -> at(Lists.join(List.of(step), path)));
    }

    Value orNull() {
        return anyOf(List.of(this, of(Form.NULL)));
    }
}
