package reckon.input.catalog;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.site.InputSite.Survey;
import reckon.input.site.Layout;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** The types that all of a source's folders have for a column to which the chosen ones give none. No file is pinned for that. */
final class LentTypes {
    private final List<String> wanted;
    private final Supplier<Survey> ofAllFolders;
    private @Nullable List<Layout.Field> fields;

    /** @param wanted the keys of the columns that are worth a survey */
    LentTypes(List<String> wanted, Supplier<Survey> ofAllFolders) {
        this.wanted = wanted;
        this.ofAllFolders = ofAllFolders;
    }

    List<String> wanted() {
        return wanted;
    }

    List<Layout.Field> of(String key) {
        if (fields == null) {
            fields = survey();
        }
        return Lists.filter(
                fields, field -> field.votes() > 0 && Layout.keyOf(field.name()).equals(key));
    }

    private List<Layout.Field> survey() {
        try {
            return ofAllFolders.get().layouts().stream()
                    .flatMap(layout -> layout.fields().stream())
                    .toList();
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            // What is wrong with another day must not refuse this one.
            return List.of();
        }
    }
}
