package reckon.work;

/** In a bundle's name, by which another attempt at the same task finds it. Equal marks of other tasks only cost a request. */
public record Mark(int run, int task) {
    public static final Mark NONE = new Mark(0, 0);
}
