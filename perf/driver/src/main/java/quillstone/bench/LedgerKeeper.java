package quillstone.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import quillstone.bench.check.Ledger;
import quillstone.bench.check.LedgerFile;

/** Saves a ledger when closed, or when the program is told to exit before that. */
final class LedgerKeeper implements AutoCloseable {
  private final Path file;
  private final LedgerFile.Header header;
  private final Ledger ledger;
  private final Thread onExit = new Thread(this::saveOnExit);

  LedgerKeeper(Path file, LedgerFile.Header header, Ledger ledger) {
    this.file = file;
    this.header = header;
    this.ledger = ledger;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  @Override
  public void close() throws IOException {
    save();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private synchronized void save() throws IOException {
    LedgerFile.write(file, header, ledger);
  }

  private void saveOnExit() {
    try {
      save();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
