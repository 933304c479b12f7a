package reckon.input.format;

import java.util.List;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;

/** @param files sorted by path */
public record Survey(List<SurveyedFile> files, List<Layout> layouts, List<Unreadable> unreadable) {
    public Survey(List<SurveyedFile> files, List<Layout> layouts) {
        this(files, layouts, List.of());
    }

    public Survey after(List<Unreadable> earlier) {
        return new Survey(files, layouts, Lists.join(earlier, unreadable));
    }
}
