package quillstone.cli.load;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Tally;
import quillstone.cli.load.LoadTarget.Index;
import quillstone.cli.load.MappingFit.Words;
import quillstone.cli.text.TextLines.BadLineException;

/** Checks each document against the mapping that will read it, and sends it. */
record DocumentLoader(LoadTarget target, BulkSender sender, LoadReport report, Tally tally) {
  /** Throws {@link BadLineException} for one that would be misread. */
  void put(FileDocument document, String place) throws IOException, InterruptedException {
    String source = document.source();
    Index index = target.written();
    Words words = index.fit().check(source);
    if (words.awaited() && !index.fit().after(source).equals(index.fit())) {
      putFirstOfField(document, place, target.refresh(index));
    } else {
      sender.put(
          document.id(),
          document.routing(),
          source,
          place,
          reporting(document, place, index, words));
    }
  }

  /** A field's type goes by the first value to arrive, so no later record may overtake this one. */
  private void putFirstOfField(FileDocument document, String place, Index before)
      throws IOException, InterruptedException {
    String source = document.source();
    var after = new Index(before.name(), before.fit().after(source));
    BulkSender.Listener reporting = reporting(document, place, after, after.fit().check(source));
    var stored = new AtomicBoolean();
    sender.put(
        document.id(),
        document.routing(),
        source,
        place,
        (index, earlier) -> {
          stored.set(true);
          reporting.stored(index, earlier);
        });
    sender.await(document.id());
    var _ = target.refresh(stored.get() ? after : before);
  }

  private BulkSender.Listener reporting(
      FileDocument document, String place, Index expected, Words words) {
    return (index, earlier) -> {
      try {
        Words found =
            index == null || index.equals(expected.name())
                ? words
                : checkIn(index, document.source());
        report.stored(place, document.id(), found, earlier);
      } catch (BadLineException e) {
        tally.failed(
            place,
            "it was stored in [%s], to which the alias has moved, and is misread there: %s"
                .formatted(index, e.getMessage()));
      }
    };
  }

  private Words checkIn(String index, String source) throws IOException, InterruptedException {
    return target.fitOf(index).after(source).check(source);
  }
}
