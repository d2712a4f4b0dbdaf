package quillstone.search.account;

/** A search is no longer wanted, or others have left it no heap. Another replica may do better. */
public final class SearchStoppedException extends RuntimeException {
  SearchStoppedException() {
    super(null, null, false, false);
  }
}
