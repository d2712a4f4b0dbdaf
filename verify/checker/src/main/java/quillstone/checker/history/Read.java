package quillstone.checker.history;

/**
 * The result of a GET.
 *
 * @param write the put whose document came with a 200
 */
public record Read(int status, long write, long version) {
  public static Read nothing(int status) {
    return new Read(status, 0, 0);
  }
}
