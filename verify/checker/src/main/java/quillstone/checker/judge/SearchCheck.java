package quillstone.checker.judge;

import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Result.Bucket;
import quillstone.checker.history.Result.Hit;
import quillstone.checker.history.Result.Page;
import quillstone.checker.history.Search;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write.Kind;

/** Judges one search, which began at {@code start}: what it shows, and what it leaves out. */
record SearchCheck(
    Search search,
    Page page,
    BitSet covered,
    long start,
    long now,
    IntFunction<Register> registers,
    Violations violations) {

  void run() {
    if (search.shape() != Shape.COUNT) {
      checkHits();
    }
    if (search.shape().hasFacets()) {
      checkFacets();
    }
    checkTotal();
  }

  private void checkHits() {
    var seen = new BitSet();
    long previous = Long.MIN_VALUE;
    for (Hit hit : page.hits()) {
      if (!search.asksFor(hit.key())
          || hit.key() < search.firstHitKey()
          || !search.matches(hit.write())) {
        violations.add(Promise.EXACT_HITS, () -> hit + " does not match");
        continue;
      }
      long position = search.position(hit.key(), hit.write());
      if (position <= previous || seen.get(hit.key() - search.firstKey())) {
        violations.add(Promise.EXACT_HITS, () -> hit + " is repeated or out of order");
      }
      previous = position;
      seen.set(hit.key() - search.firstKey());
      checkHit(hit);
    }
    if (page.hits().size() > search.size()) {
      violations.add(Promise.EXACT_HITS, () -> "more hits than were asked for");
    }
    long last = page.hits().size() < search.size() ? Long.MAX_VALUE : previous;
    checkAbsent(
        search.firstHitKey(),
        seen,
        a -> !matches(a) || search.position(a.write.key(), a.write.number()) > last,
        Promise.FINDS_NEW_VERSION);
  }

  private void checkHit(Hit hit) {
    Register register = registers.apply(hit.key());
    if (register.shard == Register.UNKNOWN_SHARD) {
      register.shard = hit.shard();
    }
    if (register.shard != hit.shard() || !covered.get(hit.shard())) {
      register.violated(Promise.HONEST_COVERAGE, hit + " is not from its shard, covered");
    }
    Attempt put = register.shown(hit.write(), start, now, Promise.FRESH_SEARCH);
    if (put != null) {
      register.checkVersion(put, hit.version());
    }
    if (search.shape().hasSnippets() && hit.snippet() != hit.write()) {
      register.violated(Promise.SNIPPETS, hit + " lacks the snippet of its own version");
    }
  }

  private void checkFacets() {
    var seen = new BitSet();
    for (Bucket bucket : page.buckets()) {
      if (!search.asksFor(bucket.key())
          || !search.matches(bucket.write())
          || bucket.count() != 1
          || seen.get(bucket.key() - search.firstKey())
          || !mayBeCovered(registers.apply(bucket.key()))) {
        violations.add(Promise.COUNTS_AND_FACETS, () -> bucket + " should not be counted so");
        continue;
      }
      seen.set(bucket.key() - search.firstKey());
      registers.apply(bucket.key()).shown(bucket.write(), start, now, Promise.COUNTS_AND_FACETS);
    }
    checkAbsent(search.firstKey(), seen, a -> !matches(a), Promise.COUNTS_AND_FACETS);
  }

  /** Each key of a covered shard that was not {@code seen} needs a write that excuses it. */
  private void checkAbsent(int firstKey, BitSet seen, Predicate<Attempt> excuse, Promise promise) {
    for (int key = firstKey; search.asksFor(key); key++) {
      Register register = registers.apply(key);
      if (!seen.get(key - search.firstKey())
          && isCovered(register)
          && register.explain(start, excuse, now) == 0) {
        register.violated(promise, "its shard is covered, and it is left out");
      }
    }
  }

  private void checkTotal() {
    if (search.needsExactTotal() && !page.exact() && !page.coverage().partial()) {
      violations.add(Promise.COUNTS_AND_FACETS, () -> "the total is only a lower bound");
    }
    int least = 0;
    int most = 0;
    for (int key = search.firstKey(); search.asksFor(key); key++) {
      Register register = registers.apply(key);
      if (mayBeCovered(register) && register.mayShow(start, this::matches)) {
        most++;
        if (page.exact() && isCovered(register) && !register.mayShow(start, a -> !matches(a))) {
          least++;
        }
      }
    }
    if (page.total() < least || page.total() > most) {
      String evidence = "the total should be from %d to %d".formatted(least, most);
      violations.add(Promise.COUNTS_AND_FACETS, () -> evidence);
    }
  }

  private boolean matches(Attempt attempt) {
    return attempt.is(Kind.PUT) && search.matches(attempt.write.number());
  }

  private boolean isCovered(Register register) {
    return register.shard == Register.UNKNOWN_SHARD
        ? !page.coverage().partial()
        : covered.get(register.shard);
  }

  private boolean mayBeCovered(Register register) {
    return register.shard == Register.UNKNOWN_SHARD || covered.get(register.shard);
  }
}
