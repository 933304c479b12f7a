package reckon.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import reckon.simulator.FullClose.Shape;

/**
 * Times {@link FullClose} by the mean of many nights: {@code WorstNights SHAPE FIRST_SEED LAST_SEED KIND...}. With "trace"
 * before that, it prints what the slots did in each second of each night, and with "phases" a {@link PhaseTable}.
 */
final class WorstNights {
    enum Kind {
        CALM,
        /** The faults come when deploy/night.sh has them. */
        WORST,
        /** Each comes at a random moment of a calm close or just after. */
        RANDOM,
        /** One worker goes silent at such a moment. */
        SILENT,
        /** One more machine is four times slower from such a moment. */
        SLOW,
        /** One stands still for long enough to be given up, and then goes on. */
        STALLED;

        FullClose night(Shape shape, long seed) {
            var close = new FullClose(shape, seed);
            double[] moments = new SplittableRandom(~seed).doubles(5, 10, 45).toArray();
            Machine first = close.night.machine(0);
            double withinSeconds = (moments[0] - 10) * 0.8;
            switch (this) {
                case CALM -> {}
                case WORST -> close.worst(23, 30, 37, 44, 51);
                case RANDOM -> close.worst(moments);
                case SILENT -> close.night.at(withinSeconds, _ -> first.destroy());
                case STALLED -> close.night.at(withinSeconds, s -> s.faults.pause(s.worker(0), 1.5));
                case SLOW ->
                    close.night.at(withinSeconds, s -> {
                        first.processor.scaleSpeed(0.25, s.simulation.events.micros());
                        first.in.bytesPerSecond /= 4;
                        first.out.bytesPerSecond /= 4;
                    });
            }
            return close;
        }
    }

    private WorstNights() {}

    public static void main(String[] arguments) {
        boolean traces = arguments[0].equals("trace");
        boolean tabulates = arguments[0].equals("phases");
        List<String> words = List.of(arguments).subList(traces || tabulates ? 1 : 0, arguments.length);
        Shape shape = Shape.valueOf(words.getFirst());
        for (String kind : words.subList(3, words.size())) {
            LongStream seeds = LongStream.rangeClosed(Long.parseLong(words.get(1)), Long.parseLong(words.get(2)));
            var table = new PhaseTable();
            List<double[]> nights = (traces || tabulates ? seeds : seeds.parallel())
                    .mapToObj(seed -> {
                        FullClose close = Kind.valueOf(kind).night(shape, seed);
                        if (traces) {
                            new SlotTrace(close).print();
                        }
                        double seconds = tabulates ? table.add(close) : close.seconds();
                        return new double[] {seconds, close.night.simulation.workedSeconds};
                    })
                    .toList();
            if (tabulates) {
                table.print();
            }
            var seconds = nights.stream().mapToDouble(night -> night[0]).summaryStatistics();
            System.out.printf(
                    "%s %s: %.1f s (%.1f to %.1f), %.0f task seconds; %s%n",
                    shape,
                    kind,
                    seconds.getAverage(),
                    seconds.getMin(),
                    seconds.getMax(),
                    nights.stream().mapToDouble(night -> night[1]).average().orElseThrow(),
                    nights.stream().map(night -> Math.round(night[0])).toList());
        }
    }
}
