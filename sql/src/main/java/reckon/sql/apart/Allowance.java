package reckon.sql.apart;

import reckon.sql.Limits;

/**
 * What binding one pipeline may take. None of it depends on how busy the machine is.
 *
 * @param memoryBytes by how much the process may grow for one statement
 * @param statementSeconds of processor time
 * @param resultBytes of the bound pipeline, which the parent has to plan
 */
record Allowance(long memoryBytes, int statementSeconds, long resultBytes) {
    static Allowance of(String sql) {
        int characters = Math.min(sql.length(), Limits.CHARACTERS);
        return new Allowance(
                Limits.BINDING_BYTES + Limits.BINDING_BYTES_PER_CHARACTER * characters,
                Limits.BINDING_SECONDS + characters / Limits.CHARACTERS_PER_BINDING_SECOND,
                Limits.BOUND_BYTES + Limits.BOUND_BYTES_PER_CHARACTER * characters);
    }
}
