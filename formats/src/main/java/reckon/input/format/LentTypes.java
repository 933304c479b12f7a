package reckon.input.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.types.StoredTypes;
import reckon.input.types.Widening;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;

/** The types that all of a source's folders have for a column to which the chosen ones give none. No file is pinned for that. */
public final class LentTypes {
    record Lender(String path, String column, Type type) {
        /** What the chosen files state stays as it is. */
        Lender into(Type own) {
            return new Lender(path, column, StoredTypes.filled(own, type));
        }
    }

    private final List<String> wanted;
    private final Supplier<Survey> ofAllFolders;
    private final BooleanSupplier runExists;
    private final List<Source.Field> admitted;
    /** The oldest first. */
    private @Nullable List<Lender> lenders;

    /**
     * @param wanted the keys of the columns that are worth a survey
     * @param admitted the source's fields in the run's first plan, if it is planned again
     */
    public LentTypes(
            List<String> wanted,
            List<Source.Field> admitted,
            Supplier<Survey> ofAllFolders,
            BooleanSupplier runExists) {
        this.wanted = wanted;
        this.admitted = admitted;
        this.ofAllFolders = ofAllFolders;
        this.runExists = runExists;
    }

    public boolean wasAsked() {
        return lenders != null;
    }

    List<String> wanted() {
        return wanted;
    }

    /**
     * None if they disagree.
     *
     * @param stated the type in the chosen files, if only some of its fields have none
     */
    List<Lender> of(String key, Optional<Type> stated) {
        List<Source.Field> first =
                Lists.filter(admitted, field -> Layout.keyOf(field.name()).equals(key));
        if (!first.isEmpty()) {
            return Lists.map(first, field -> new Lender("", field.name(), StoredTypes.of(field)));
        }
        try {
            lenders = lenders == null ? survey() : lenders;
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            return List.of();
        }
        List<Lender> all = lenders.stream()
                .filter(each -> Layout.keyOf(each.column).equals(key))
                .map(each -> stated.map(each::into).orElse(each))
                .toList();
        List<Lender> unlike = new ArrayList<>(Lists.map(Lists.grouped(all, Lender::type), List::getFirst));
        if (agree(Lists.map(unlike, Lender::type))) {
            return unlike;
        }
        if (!runExists.getAsBoolean()) {
            return List.of();
        }
        // They may have agreed when the run was admitted, and those that came since have no say.
        while (!agree(Lists.map(unlike, Lender::type))) {
            unlike.removeLast();
        }
        return unlike;
    }

    private static boolean agree(List<Type> types) {
        return types.size() < 2 || Widening.common(types, false).isPresent();
    }

    /** A file that cannot be read has no say, since it may be tomorrow's. */
    private List<Lender> survey() {
        Survey all = ofAllFolders.get();
        if (all.files().isEmpty() && !all.unreadable().isEmpty()) {
            throw all.unreadable().getFirst().on("");
        }
        List<SurveyedFile> files = all.files().stream()
                .sorted(Comparator.comparingLong(SurveyedFile::modifiedMillis))
                .filter(file -> file.rows() > 0)
                .toList();
        return Lists.grouped(files, SurveyedFile::layout).stream()
                .map(List::getFirst)
                .flatMap(file -> all.layouts().get(file.layout()).fields().stream()
                        .filter(field -> field.votes() > 0)
                        .map(field -> new Lender(file.path(), field.name(), field.type())))
                .toList();
    }
}
