package reckon.example;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which of a night's files arrive. The late ones are a hundredth of the events' files, drawn by the seed. Among the early ones
 * are two mistakes, of which the late part corrects one and withdraws the other. So both parts, in order, leave the whole night.
 */
public enum Arrival {
    ALL,
    EARLY,
    LATE;

    private static final int FILES_TO_A_LATE_ONE = 100;

    /** @param withdrawn the names of files to delete */
    record Changes(List<Night.File> written, List<String> withdrawn) {}

    /** @param share tests a file's place in the night */
    Changes of(Night night, IntPredicate share) throws IOException {
        List<Night.File> files = night.files();
        List<Integer> late = drawLate(files, night.seed());
        int corrected = late.getFirst();
        int withdrawn = late.getLast();
        String withdrawnName = files.get(withdrawn).name() + "-b";
        List<Night.File> written = new ArrayList<>(IntStream.range(0, files.size())
                .filter(share)
                .filter(file -> this == ALL || late.contains(file) == (this == LATE))
                .mapToObj(files::get)
                .toList());
        if (this == EARLY) {
            List<Night.File> mistakes = night.mistaken().files();
            if (share.test(corrected)) {
                written.add(mistakes.get(corrected));
            }
            if (share.test(withdrawn)) {
                Night.File mistake = mistakes.get(withdrawn);
                written.add(new Night.File(withdrawnName, mistake.template(), mistake.values()));
            }
        }
        return new Changes(written, this == LATE && share.test(withdrawn) ? List.of(withdrawnName) : List.of());
    }

    private static List<Integer> drawLate(List<Night.File> files, long seed) {
        List<Integer> events = new ArrayList<>(IntStream.range(0, files.size())
                .filter(file -> files.get(file).holdsEvents())
                .boxed()
                .toList());
        Collections.shuffle(events, new Random(seed));
        return events.subList(0, Math.ceilDiv(events.size(), FILES_TO_A_LATE_ONE));
    }
}
