package reckon.acceptance.circle.egg;

import reckon.acceptance.circle.hen.Hen;

/** Half of the circle that {@code ModuleBoundariesTest} must find. */
public record Egg(Hen origin) {}
