package reckon.acceptance.circle.hen;

import reckon.acceptance.circle.egg.Egg;

/** Half of the circle that {@code ModuleBoundariesTest} must find. */
public record Hen(Egg origin) {}
