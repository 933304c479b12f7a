package reckon.acceptance.stored;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import reckon.work.Bundle;
import reckon.work.Entry;
import reckon.work.Mark;
import reckon.work.Name;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * A shelf whose names lack some parts.
 *
 * @param lacking each a record's simple name and a component's, as in {@code Pin.layout}
 * @param named gets each record that a name is made of
 */
record Forgetful(Shelf shelf, Set<String> lacking, Set<Class<?>> named) implements Shelf {
    @Override
    public Name name(Record parts, UnaryOperator<Object> standIn) {
        named.add(parts.getClass());
        return shelf.name(parts, part -> without(standIn.apply(part)));
    }

    private Object without(Object part) {
        String start = part.getClass().getSimpleName() + ".";
        if (lacking.stream().noneMatch(each -> each.startsWith(start))) {
            return part;
        }
        List<Object> others = new ArrayList<>();
        for (RecordComponent component : part.getClass().getRecordComponents()) {
            if (!lacking.contains(start + component.getName())) {
                others.add(read(component.getAccessor(), part));
            }
        }
        return others;
    }

    private static Object read(Method accessor, Object record) {
        try {
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public Scope scope() {
        return shelf.scope();
    }

    @Override
    public Map<Name, Entry> index(Name group) {
        return shelf.index(group);
    }

    @Override
    public Map<Name, Entry> index(Name group, List<String> bundles) {
        return shelf.index(group, bundles);
    }

    @Override
    public Iterator<Optional<byte[]>> read(Name group, List<Entry> entries, LongConsumer fetched) {
        return shelf.read(group, entries, fetched);
    }

    @Override
    public Bundle create(Name group, Path scratch, Mark mark) {
        return shelf.create(group, scratch, mark);
    }

    @Override
    public List<String> bundles(Name group) {
        return shelf.bundles(group);
    }

    @Override
    public void discard(Name group, String bundle) {
        shelf.discard(group, bundle);
    }

    @Override
    public List<String> marked(Name group, Mark mark) {
        return shelf.marked(group, mark);
    }

    @Override
    public void later(Runnable storing) {
        shelf.later(storing);
    }

    @Override
    public void compact(Name group, Path scratch) {
        shelf.compact(group, scratch);
    }

    @Override
    public long expire(Instant before, long mostBytes) {
        return shelf.expire(before, mostBytes);
    }
}
