package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.Collections;
import reckon.columns.Vector;
import reckon.plan.Statistic;
import reckon.plan.Statistic.Exact;
import reckon.plan.Type;
import reckon.statistics.States;

/**
 * Gives DuckDB each {@link Statistic} as an aggregate function. Its {@link States} are in DuckDB's memory, and are copied to be worked on. A
 * callback's failure is kept as that of an {@link InputFunction} is. They must have no destructor: DuckDB ends the
 * process if it finds no room for the states of a function that has one.
 */
public final class StatisticFunctions {
    private static final int[] WORDS = Arrays.stream(Statistic.values())
            .mapToInt(statistic -> States.of(statistic).words())
            .toArray();

    private static final long SIZE =
            Api.callback(MethodHandles.lookup(), "onSize", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    private static final long INIT = callback("onInit", 2);
    private static final long UPDATE = callback("onUpdate", 3);
    private static final long COMBINE = callback("onCombine", 4);
    private static final long FINISH = callback("onFinish", 5);

    private StatisticFunctions() {}

    static void register(long connection, LogicalTypes types, Arena arena) {
        for (Exact exact : Exact.ALL) {
            long function = Api.CREATE_AGGREGATE_FUNCTION.call(0);
            Api.AGGREGATE_FUNCTION_SET_NAME.call(
                    function, arena.allocateFrom(exact.function()).address());
            for (Type parameter : exact.parameters()) {
                Api.AGGREGATE_FUNCTION_ADD_PARAMETER.call(function, types.of(parameter));
            }
            Api.AGGREGATE_FUNCTION_SET_RETURN_TYPE.call(function, types.of(exact.result()));
            Api.AGGREGATE_FUNCTION_SET_FUNCTIONS.call(function, SIZE, INIT, UPDATE, COMBINE, FINISH);
            // The pointers that DuckDB keeps for us are counts from 1.
            Api.AGGREGATE_FUNCTION_SET_EXTRA_INFO.call(function, Exact.ALL.indexOf(exact) + 1L, 0);
            long state = Api.REGISTER_AGGREGATE_FUNCTION.call(connection, function);
            Api.DESTROY_AGGREGATE_FUNCTION.destroy(function, arena.allocate(JAVA_LONG));
            if (Api.failed(state)) {
                throw new IllegalStateException("DuckDB refused " + exact.function());
            }
        }
    }

    public static long stateBytes(Statistic statistic) {
        return (long) Long.BYTES * WORDS[statistic.ordinal()];
    }

    private static Exact called(long info) {
        return Exact.ALL.get((int) Api.AGGREGATE_FUNCTION_GET_EXTRA_INFO.call(info) - 1);
    }

    @SuppressWarnings("unused") // Called by DuckDB.
    private static long onSize(long info) {
        try {
            return stateBytes(called(info).statistic());
        } catch (Throwable e) {
            InputFunction.fail(Api.AGGREGATE_FUNCTION_SET_ERROR, info, e);
            return 0;
        }
    }

    @SuppressWarnings("unused") // Called by DuckDB.
    private static void onInit(long info, long state) {
        try {
            Api.MEMORY.asSlice(state, stateBytes(called(info).statistic())).fill((byte) 0);
        } catch (Throwable e) {
            InputFunction.fail(Api.AGGREGATE_FUNCTION_SET_ERROR, info, e);
        }
    }

    @SuppressWarnings("unused") // Called by DuckDB.
    private static void onUpdate(long info, long chunk, long states) {
        try {
            Exact exact = called(info);
            States kind = States.of(exact.statistic());
            long first = Api.DATA_CHUNK_GET_VECTOR.call(chunk, 0);
            long last = Api.DATA_CHUNK_GET_VECTOR.call(chunk, exact.parameters().size() - 1);
            long firstValues = Api.VECTOR_GET_DATA.call(first);
            long lastValues = Api.VECTOR_GET_DATA.call(last);
            long firstValidity = Api.VECTOR_GET_VALIDITY.call(first);
            long lastValidity = Api.VECTOR_GET_VALIDITY.call(last);
            long rows = Api.DATA_CHUNK_GET_SIZE.call(chunk);
            long[] state = new long[kind.words()];
            long[] part = new long[kind.words()];
            for (long row = 0; row < rows; row++) {
                if (isValid(firstValidity, row) && isValid(lastValidity, row)) {
                    load(at(states, row), state);
                    if (exact.step() == Statistic.Step.MERGED) {
                        long[] pair = {at(firstValues, 2 * row), at(firstValues, 2 * row + 1)};
                        kind.read(Strings.read(pair, 1, null).data(), 0, part);
                        kind.combine(part, 0, state, 0);
                    } else {
                        kind.add(state, 0, doubleAt(firstValues, row), doubleAt(lastValues, row));
                    }
                    store(state, at(states, row));
                }
            }
        } catch (Throwable e) {
            InputFunction.fail(Api.AGGREGATE_FUNCTION_SET_ERROR, info, e);
        }
    }

    @SuppressWarnings("unused") // Called by DuckDB.
    private static void onCombine(long info, long sources, long targets, long count) {
        try {
            States kind = States.of(called(info).statistic());
            long[] source = new long[kind.words()];
            long[] target = new long[kind.words()];
            for (long row = 0; row < count; row++) {
                kind.combine(load(at(sources, row), source), 0, load(at(targets, row), target), 0);
                store(target, at(targets, row));
            }
        } catch (Throwable e) {
            InputFunction.fail(Api.AGGREGATE_FUNCTION_SET_ERROR, info, e);
        }
    }

    @SuppressWarnings("unused") // Called by DuckDB.
    private static void onFinish(long info, long states, long result, long count, long offset) {
        try {
            Exact exact = called(info);
            if (exact.step() == Statistic.Step.PART) {
                writeStates(States.of(exact.statistic()), states, result, (int) count, offset);
            } else {
                writeResults(States.of(exact.statistic()), states, result, count, offset);
            }
        } catch (Throwable e) {
            InputFunction.fail(Api.AGGREGATE_FUNCTION_SET_ERROR, info, e);
        }
    }

    private static void writeStates(States kind, long states, long result, int count, long offset) {
        long[] state = new long[kind.words()];
        byte[] bytes = new byte[count * kind.mostBytes()];
        int[] offsets = new int[count + 1];
        for (int row = 0; row < count; row++) {
            offsets[row + 1] = kind.write(load(at(states, row), state), 0, bytes, offsets[row]);
        }
        long[] pairs = new long[2 * count];
        Strings.write(result, new Vector.Bytes(bytes, offsets, null), 0, count, pairs);
        store(pairs, Api.VECTOR_GET_DATA.call(result) + 2 * Long.BYTES * offset);
    }

    private static void writeResults(States kind, long states, long result, long count, long offset) {
        Api.VECTOR_ENSURE_VALIDITY_WRITABLE.call(result);
        long values = Api.VECTOR_GET_DATA.call(result);
        long validity = Api.VECTOR_GET_VALIDITY.call(result);
        long[] state = new long[kind.words()];
        for (long row = offset; row < offset + count; row++) {
            Double value = kind.result(load(at(states, row - offset), state), 0);
            Api.MEMORY.set(JAVA_DOUBLE_UNALIGNED, values + Double.BYTES * row, value == null ? 0 : value);
            long bits = at(validity, row >>> 6);
            Api.MEMORY.set(
                    JAVA_LONG,
                    validity + Long.BYTES * (row >>> 6),
                    value == null ? bits & ~(1L << row) : bits | (1L << row));
        }
    }

    private static long[] load(long address, long[] words) {
        MemorySegment.copy(Api.MEMORY, JAVA_LONG_UNALIGNED, address, words, 0, words.length);
        return words;
    }

    private static void store(long[] words, long address) {
        MemorySegment.copy(words, 0, Api.MEMORY, JAVA_LONG_UNALIGNED, address, words.length);
    }

    private static boolean isValid(long validity, long row) {
        return validity == 0 || ((at(validity, row >>> 6) >>> row) & 1) != 0;
    }

    private static long at(long array, long index) {
        return Api.MEMORY.get(JAVA_LONG, array + Long.BYTES * index);
    }

    private static double doubleAt(long array, long index) {
        return Api.MEMORY.get(JAVA_DOUBLE_UNALIGNED, array + Double.BYTES * index);
    }

    private static long callback(String method, int arguments) {
        MemoryLayout[] layouts = Collections.nCopies(arguments, JAVA_LONG).toArray(MemoryLayout[]::new);
        return Api.callback(MethodHandles.lookup(), method, FunctionDescriptor.ofVoid(layouts));
    }
}
