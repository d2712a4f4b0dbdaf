package quillstone.index.io;

/** Is told when its thread waits for a file, so that other threads can stand in for it. */
public interface ReadWatcher {
  /** That of the present thread, if it has one. */
  ScopedValue<ReadWatcher> OF_THREAD = ScopedValue.newInstance();

  ReadWatcher NONE =
      new ReadWatcher() {
        @Override
        public void begin(boolean likelyCached) {}

        @Override
        public void end() {}
      };

  static ReadWatcher current() {
    return OF_THREAD.orElse(NONE);
  }

  /**
   * It may refuse the read, by a {@link BlockUnavailableException}.
   *
   * @param likelyCached whether the read mostly takes less time than waking a thread would
   */
  void begin(boolean likelyCached);

  void end();

  /** How long its thread has been in reads that were likely to reach the disk, in all. */
  default long diskNanos() {
    return 0;
  }
}
