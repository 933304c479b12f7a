package reckon.planner.rewrite.numbering;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.planner.rewrite.numbering.NumberTags.Verdict;

/**
 * One way by which drawn numbers arrive at an operator. {@link NumberTags} explains tags, shadows and sightings.
 *
 * @param tag the row's number, or the sightings of its numbers if they are {@code collected}
 * @param places the columns that are computed from them
 * @param collected whether an aggregate has put several numbers into one value
 * @param complete whether no numbered row can have been lost on the way
 */
record NumberPath(Column tag, List<Place> places, boolean collected, boolean complete, Copies copies) {
    boolean isCounted() {
        return !copies.equals(Copies.UNCOUNTED);
    }

    NumberPath copied(UnaryOperator<Copies> step) {
        return isCounted() ? new NumberPath(tag, places, collected, complete, step.apply(copies)) : this;
    }

    /** @param plain whether it is the number itself, or the very list or text into which numbers were collected */
    record Place(Column column, Column shadow, boolean plain) {}

    NumberPath lossy() {
        return new NumberPath(tag, places, collected, false, copies);
    }

    NumberPath at(Column newTag, List<Place> newPlaces) {
        return new NumberPath(newTag, newPlaces, collected, complete, copies);
    }

    NumberPath alsoAt(List<Place> more) {
        return at(tag, Lists.join(places, more));
    }

    boolean hasPlainNumber() {
        return !collected && places.stream().anyMatch(Place::plain);
    }

    boolean isReadBy(Expr value) {
        return value.reads().stream().anyMatch(column -> placeOf(column.ref()).isPresent());
    }

    Optional<Place> placeOf(Expr value) {
        return places.stream()
                .filter(place -> place.column().ref().equals(value))
                .findFirst();
    }

    /** Of a path that is not collected. */
    Verdict verdictOn(Place place, UnaryOperator<Expr> once) {
        return Verdict.on(
                tag.ref(),
                place.column().ref(),
                place.shadow().ref(),
                place.column().id(),
                once);
    }

    Expr sightingsIn(Place place, UnaryOperator<Expr> once) {
        Expr value = place.column().ref();
        Expr shadow = place.shadow().ref();
        if (collected) {
            return place.plain()
                    ? NumberTags.stillSighted(tag.ref(), value)
                    : NumberTags.stillSighted(tag.ref(), value, shadow);
        }
        return place.plain()
                ? NumberTags.plainSighting(tag.ref())
                : verdictOn(place, once).sighting();
    }
}
