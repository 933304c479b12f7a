package reckon.net;

/** The release that this build is. */
public final class Release {
    public static final String VERSION = "0.20.0";

    private Release() {}
}
