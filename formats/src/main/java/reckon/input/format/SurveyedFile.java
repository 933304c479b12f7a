package reckon.input.format;

import reckon.input.store.Origin;

/** @param layout an index into the survey's layouts, since most files share theirs */
public record SurveyedFile(
        String path,
        long bytes,
        long modifiedMillis,
        String fingerprint,
        long rows,
        int pieces,
        int layout,
        Origin origin) {
    public SurveyedFile(
            String path, long bytes, long modifiedMillis, String fingerprint, long rows, int pieces, int layout) {
        this(path, bytes, modifiedMillis, fingerprint, rows, pieces, layout, Origin.NONE);
    }

    public boolean isLike(SurveyedFile copy) {
        return bytes == copy.bytes && fingerprint.equals(copy.fingerprint);
    }
}
