package quillstone.http;

/** What a caller may be allowed to do. None implies another. */
public enum Access {
  /** Needs no key: the route reveals and changes nothing. */
  PUBLIC,
  READ,
  WRITE,
  TAKEDOWN,
  ADMIN
}
