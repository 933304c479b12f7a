package reckon.input.catalog;

import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.input.Database;
import reckon.input.format.AgreedFile;
import reckon.input.format.ReadOptions;
import reckon.input.format.Settled;
import reckon.input.pin.Pins;
import reckon.input.published.EarlierRuns;
import reckon.input.published.PublishedSources;
import reckon.input.table.TableSource;
import reckon.input.table.Tables;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** All that one run knows of one of its sources. The caller holds the lock of the {@link RunInput}. */
sealed interface RunSource permits FileSource, RunSource.OfRejects, RunSource.OfTable, RunSource.OfRuns {
    /** Its columns, with as few of its files pinned as it takes to know them. */
    default Source outline() {
        return pin(Expr.Literal.TRUE);
    }

    /** Asked twice, it gives the same files. It may leave out those that have no passing row. */
    Source pin(Expr filter);

    boolean isPinned();

    /** A pinned file with rows for each layout, if they can disagree. */
    default List<AgreedFile> examples() {
        return List.of();
    }

    final class OfRejects implements RunSource {
        private final SourceSpec.Rejects spec;
        private final FileSource rows;
        private final Database database;
        private @Nullable Source pinned;

        OfRejects(SourceSpec.Rejects spec, FileSource rows, Database database) {
            this.spec = spec;
            this.rows = rows;
            this.database = database;
        }

        @Override
        public Source pin(Expr filter) {
            Settled settled = rows.settled();
            if (pinned == null) {
                boolean stores = new ReadOptions(spec.rows(), database).flag("store_rejects", false);
                List<AgreedFile> files = stores ? settled.rejects() : List.of();
                ReadOptions none =
                        new ReadOptions(new SourceSpec.Files(spec.format(), spec.globs(), new TreeMap<>()), database);
                pinned = new Source(
                        spec,
                        Settled.REJECT_FIELDS,
                        Lists.map(files, AgreedFile::file),
                        new Pinning.Delivered(Pins.indexOf(files, none, false), List.of(), false));
            }
            return pinned;
        }

        @Override
        public boolean isPinned() {
            return pinned != null;
        }
    }

    final class OfTable implements RunSource {
        private final TableSource table;
        private @Nullable Source pinned;

        OfTable(TableSource table) {
            this.table = table;
        }

        Tables.Snapshot snapshot() {
            return table.snapshot();
        }

        @Override
        public Source outline() {
            return table.outline();
        }

        @Override
        public Source pin(Expr filter) {
            if (pinned == null) {
                pinned = table.pin(filter);
            }
            return pinned;
        }

        @Override
        public boolean isPinned() {
            return pinned != null;
        }
    }

    /** The tables or the claims of earlier runs. */
    final class OfRuns implements RunSource {
        private final EarlierRuns runs;
        private final PublishedSources warehouse;
        private final Source outline;
        private PublishedSources.@Nullable Pinned pinned;

        OfRuns(SourceSpec spec, EarlierRuns runs, PublishedSources warehouse) {
            this.runs = runs;
            this.warehouse = warehouse;
            outline = runs.claimsOf(spec).orElseGet(() -> warehouse.outline(spec, runs));
        }

        @Override
        public Source outline() {
            return outline;
        }

        @Override
        public Source pin(Expr filter) {
            if (pinned == null) {
                pinned = outline.spec() instanceof SourceSpec.Claimed
                        ? new PublishedSources.Pinned(outline, List.of())
                        : warehouse.narrowed(outline, runs, filter);
            }
            return pinned.source();
        }

        @Override
        public boolean isPinned() {
            return pinned != null;
        }

        @Override
        public List<AgreedFile> examples() {
            return pinned == null ? List.of() : pinned.examples();
        }
    }
}
