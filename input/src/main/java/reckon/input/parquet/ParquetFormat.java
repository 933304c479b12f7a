package reckon.input.parquet;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import reckon.input.Database;
import reckon.input.format.FileFormat;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Sampler;
import reckon.input.format.Survey;
import reckon.input.store.OpenFile;
import reckon.parquet.Trailer;
import reckon.plan.Format;

/** Parquet, whose pieces are row groups. */
public final class ParquetFormat implements FileFormat {
    /** Their footer nearly always fits the first read of a {@link Trailer}. */
    private static final int CHUNKS_OF_A_SHORT_FOOTER = 80;

    @Override
    public Format format() {
        return Format.PARQUET;
    }

    @Override
    public Set<String> options() {
        return Set.of("binary_as_string");
    }

    @Override
    public Class<ParquetDialect> dialect() {
        return ParquetDialect.class;
    }

    @Override
    public Survey survey(Surveying files) {
        return new ParquetSurvey(files.store(), files.options(), files.database()).of(files.entries(), files.onFile());
    }

    @Override
    public Pieces open(Pin pin, OpenFile file) {
        if ((long) pin.file().pieces() * pin.layout().fields().size() <= CHUNKS_OF_A_SHORT_FOOTER) {
            file.readEndAlone();
        }
        return new ParquetPieces(pin, file);
    }

    /** DuckDB's limit of memory leaves out the footer. */
    @Override
    public Sample sample(SampleRequest request, OpenFile file, Supplier<Database> database) {
        Trailer trailer = new Trailer(file);
        return new Sampler(request, database.get())
                .take(trailer.footerBytes(), () -> new ParquetPieces(request.pin(), file, trailer.footer()));
    }

    @Override
    public Optional<Sample> sampleQuickly(SampleRequest request, OpenFile file) {
        return QuickSampler.take(request, file);
    }
}
