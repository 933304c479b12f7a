package reckon.input.format;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;
import reckon.plan.Format;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonTypeIdResolver;
import tools.jackson.databind.jsontype.impl.TypeIdResolverBase;

/** A format's own record of how some files are read. Surveys and plans hold it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "@type")
@JsonTypeIdResolver(Dialect.Names.class)
public interface Dialect {
    /** The line that names the columns, if the files have one. */
    default String header() {
        return "";
    }

    /** Those whose type is neither stored nor declared. */
    default List<String> guessedColumns() {
        return List.of();
    }

    /**
     * How a pipeline that bills reads the same text files.
     *
     * @param read the {@link Layout#keyOf keys} of the columns that it reads, or of their parts, as in {@code fee.amount}
     */
    default Dialect forBilling(Set<String> read) {
        return this;
    }

    /** No text can name a class but the {@link FileFormat#dialect} of a known format. */
    final class Names extends TypeIdResolverBase {
        private static final long serialVersionUID = 1;

        @Override
        public String idFromValue(DatabindContext context, Object value) {
            return value.getClass().getSimpleName();
        }

        @Override
        public String idFromValueAndType(DatabindContext context, Object value, Class<?> type) {
            return type.getSimpleName();
        }

        @Override
        public JavaType typeFromId(DatabindContext context, String id) {
            return context.constructType(Format.all().stream()
                    .map(format -> FileFormat.of(format).dialect())
                    .filter(type -> type.getSimpleName().equals(id))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("no format has a " + id)));
        }

        @Override
        public JsonTypeInfo.Id getMechanism() {
            return JsonTypeInfo.Id.CUSTOM;
        }
    }
}
