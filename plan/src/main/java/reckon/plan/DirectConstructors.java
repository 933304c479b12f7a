package reckon.plan;

import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.StdValueInstantiator;

/** Jackson builds a new method handle for each record that it reads, which is a third of its time. Reflection keeps one. */
final class DirectConstructors extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
            DeserializationConfig config, BeanDescription.Supplier type, BeanDeserializerBuilder builder) {
        if (builder.getValueInstantiator() instanceof StdValueInstantiator usual
                && usual.canCreateFromObjectWith()
                && usual.getWithArgsCreator().getAnnotated() instanceof Constructor<?> constructor
                && constructor.trySetAccessible()) {
            builder.setValueInstantiator(new StdValueInstantiator(usual) {
                @Override
                public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
                    try {
                        return constructor.newInstance(arguments);
                    } catch (ReflectiveOperationException | IllegalArgumentException jacksonWillTell) {
                        return super.createFromObjectWith(context, arguments);
                    }
                }
            });
        }
        return builder;
    }
}
