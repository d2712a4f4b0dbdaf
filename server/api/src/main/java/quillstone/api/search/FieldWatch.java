package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.api.index.Index;
import quillstone.api.query.OpenNames;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.NewFields;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/** Has the shards say whether a new field has outdated one try of a request. Thread-safe. */
final class FieldWatch {
  private final OpenNames names;
  private volatile boolean outdated;

  FieldWatch(boolean isFirstTry) {
    names = new OpenNames(/* shardsReadAgain= */ !isFirstTry);
  }

  /** Reads the request. */
  <T> T during(Supplier<T> read) {
    return names.during(read);
  }

  /** The same indices, in whichever round they are searched. */
  List<Index> watching(List<Index> chosen) {
    return chosen.stream().map(it -> it.searchedBy(new Watched(it))).toList();
  }

  boolean isOutdated() {
    return outdated;
  }

  private final class Watched implements Searches {
    private final Index index;

    Watched(Index index) {
      this.index = index;
    }

    @Override
    public Gate gate() {
      return index.searches().gate();
    }

    @Override
    public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
      NewFields fields = names.outdating(index.spec().mapping());
      return index
          .searches()
          .search(fields == null ? search : search.unlessOutdatedBy(fields), fresh, deadlineNanos)
          .thenApply(this::note);
    }

    private Answer note(Answer answer) {
      if (Answer.Rejected.OUTDATED.equals(answer)) {
        outdated = true;
      }
      return answer;
    }
  }
}
