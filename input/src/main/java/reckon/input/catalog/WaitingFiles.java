package reckon.input.catalog;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import reckon.input.format.AgreedFile;
import reckon.input.format.FolderKeys;
import reckon.input.format.Survey;
import reckon.input.store.Glob;
import reckon.input.store.Store;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;

/** Lists the files of one source for a run that cannot be bound yet, and so does not know which folders it will read. */
record WaitingFiles(SourceSpec spec, FileSource source, RunInput input) {
    /**
     * One folder can fail a whole search, which is then halved until that folder is found. A filter may still rule it out.
     *
     * @param within none for all folders
     */
    List<AdmittedListing.File> filesOf(List<String> within) {
        try {
            source.keepToFolders(Optional.of(within).filter(some -> !some.isEmpty()), List.of());
            return allFiles();
        } catch (ReckonException e) {
            if (e.kind().isTransient() || input.keyFoldersOf(spec).isEmpty()) {
                throw e;
            }
            List<String> parts = within;
            if (within.size() < 2) {
                String folder = within.isEmpty() ? Glob.allOf(spec).getFirst().prefix() : within.getFirst();
                Store.Level level = input.shared().levelOf(input.root(), spec, folder);
                parts = level.folders();
                if (!within.isEmpty() && level.inner().isEmpty() && level.failure() == null) {
                    return Stream.ofNullable(level.file())
                            .map(AdmittedListing.File::ofUnlistedFolder)
                            .toList();
                }
            }
            int half = parts.size() / 2;
            List<AdmittedListing.File> found = Stream.of(parts.subList(0, half), parts.subList(half, parts.size()))
                    .filter(some -> !some.isEmpty())
                    .flatMap(some -> filesOf(List.copyOf(some)).stream())
                    .toList();
            if (parts.isEmpty() || (within.isEmpty() && found.isEmpty())) {
                throw e;
            }
            return found;
        }
    }

    /** A file that cannot be read is let pass only in a folder that a filter may still rule out. */
    private List<AdmittedListing.File> allFiles() {
        SortedMap<String, Survey> bySite = input.surveyAsListed(source.request());
        boolean readsAll = input.keyFoldersOf(spec).isEmpty();
        List<AgreedFile> found = input.settle(
                source.request(),
                bySite,
                path -> readsAll || FolderKeys.keysOf(path).isEmpty());
        return Lists.join(
                Lists.join(
                        Lists.map(found, AdmittedListing.File::of),
                        Lists.map(input.absentFrom(spec), file -> AdmittedListing.File.absent(file.path()))),
                bySite.values().stream()
                        .flatMap(survey -> survey.unreadable().stream())
                        .filter(file -> !file.path().isEmpty() && !file.isAbsent())
                        .map(file -> AdmittedListing.File.unreadable(file.path()))
                        .toList());
    }
}
