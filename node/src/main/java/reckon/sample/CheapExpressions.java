package reckon.sample;

import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Type;

/**
 * The expressions that the leader computes on a sample. DuckDB can be neither stopped nor limited within one batch of
 * rows, so these are the ones whose time and memory are in proportion to their input. Others get a guess.
 */
public final class CheapExpressions {
    /** Of those that take or give a text, a list or the like. */
    private static final Set<String> FUNCTIONS = Set.of("""
            ~~ !~~ ~~* !~~* ~~~ ^@ || like_escape not_like_escape ilike_escape not_ilike_escape
            array_extract list_extract struct_extract struct_extract_at map_extract_value element_at array_slice list_slice
            array_contains list_contains list_has list_position array_length list_value struct_pack row
            ascii unicode chr bit_length char_length character_length len length octet_length strlen
            lower lcase upper ucase strip_accents nfc_normalize reverse trim ltrim rtrim left right substr substring
            concat concat_ws contains instr position strpos prefix starts_with suffix ends_with split_part string_split
            replace translate regexp_matches regexp_full_match regexp_extract regexp_replace
            try error typeof coalesce ifnull nullif least greatest hash md5 sha1 sha256 hex
            date_part datepart date_trunc datetrunc date_diff datediff date_sub datesub dayname monthname
            strftime strptime try_strptime timezone json_extract json_extract_string ->> parse_filename
            """.strip().split("\\s+"));

    private CheapExpressions() {}

    public static boolean isCheap(Expr expr) {
        boolean isItselfCheap = takesAndGivesFixedWidths(expr)
                || switch (expr) {
                    case Expr.Call call -> FUNCTIONS.contains(call.function());
                    // One with a name in it may be any function, or hold a lambda.
                    case Expr.Template template ->
                        template.parts().stream()
                                .allMatch(part -> part.matches("(?i)(\\W|and|between|try|coalesce)*+"));
                    default -> true;
                };
        return isItselfCheap && !expr.nestsIn() && expr.operands().stream().allMatch(CheapExpressions::isCheap);
    }

    private static boolean takesAndGivesFixedWidths(Expr expr) {
        return hasFixedWidth(expr.type())
                && expr.operands().stream().map(Expr::type).allMatch(CheapExpressions::hasFixedWidth);
    }

    private static boolean hasFixedWidth(Type type) {
        return type.children().isEmpty() && type.kind() != Type.Kind.VARCHAR && type.kind() != Type.Kind.BLOB;
    }
}
