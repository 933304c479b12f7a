package reckon.input.text;

/** How sure it is that a column has its type. The less so, the more texts are taken for codes. */
enum Strictness {
    /** The pipeline gave the type, so {@code 007} is 7 and {@code no} is false. */
    DECLARED,
    /** Other values showed the type. */
    DETECTED,
    /** The value itself must show the type, so {@code 17.0} is no integer and midnight is no date. */
    DETECTING
}
