package reckon.coordinator.planning;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import reckon.input.Parallel;
import reckon.input.folders.KeyFolders;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.store.Glob;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.SourceSpec;

/**
 * An input that is still being delivered. A file that cannot be opened, such as a half-written one, is as if it were not there.
 *
 * @param passedOver gets those files, by path and from any thread
 * @param parts of these requests only some files count, whose surveys another asks for
 */
record ArrivingInput(InputSite site, SortedMap<String, Unreadable> passedOver, Map<SurveyRequest, Future<Survey>> parts)
        implements InputSite {
    @Override
    public Survey survey(SurveyRequest request) {
        return survey(request, _ -> {});
    }

    @Override
    public Survey survey(SurveyRequest request, Consumer<Survey> onFirst) {
        Future<Survey> part = parts.get(request);
        Survey survey = part == null ? site.survey(request, onFirst) : Parallel.await(part);
        if (request.spec().published()) {
            return survey;
        }
        // Checksums may also name the files of other nights.
        Set<String> folders = Set.copyOf(Lists.map(survey.files(), file -> KeyFolders.folderOf(file.path())));
        Predicate<String> excluded = Glob.excludedBy(Mounts.of(request.root()));
        survey.unreadable().stream()
                .filter(file -> !file.path().isEmpty())
                .filter(file -> !file.isAbsent()
                        || (folders.contains(KeyFolders.folderOf(file.path())) && !excluded.test(file.path())))
                .forEach(file -> passedOver.put(file.path(), file));
        return new Survey(
                survey.files(),
                survey.layouts(),
                Lists.filter(survey.unreadable(), file -> file.path().isEmpty()));
    }

    @Override
    public void makeRoom(int files) {
        site.makeRoom(files);
    }

    @Override
    public Store.Level levelOf(String root, SourceSpec spec, String folder) {
        return site.levelOf(root, spec, folder);
    }

    @Override
    public Sample sample(SampleRequest request) {
        return site.sample(request);
    }

    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        return site.inspect(inspection);
    }
}
