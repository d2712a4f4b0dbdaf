package quillstone.scatter.message;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;
import quillstone.scatter.message.ShardReply.Result;

/**
 * A reply as the derived format has it without results, then the hits of all its short rankings,
 * and then the results. A ranking that found nothing takes three bytes, and the hits of any other
 * short one stay {@link EncodedHits}.
 */
final class ReplyFormat implements Codec<ShardReply> {
  private static final Codec<ShardReply> DERIVED = Codec.of(ShardReply.class);
  private static final Codec<Result> RESULT = Codec.of(Result.class);

  /** A result starts with this, or with the bits below if it is a short ranking. */
  private static final int OTHER = 8;

  private static final int HAS_SHARDS = 1;
  private static final int HAS_HITS = 2;
  private static final int EXACT = 4;

  /** Longer hits are not worth a second copy. */
  private static final long SHORT_BYTES = 8 << 10;

  @Override
  public void write(WireWriter out, ShardReply reply) {
    DERIVED.write(out, reply.withResults(List.of()));
    List<Result> results = reply.results();
    var hits = new WireWriter();
    int[] lengths = new int[results.size()];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = writeHitsIfShort(hits, results.get(i));
    }
    out.bytes(hits.toByteArray());
    out.number(lengths.length);
    for (int i = 0; i < lengths.length; i++) {
      Result result = results.get(i);
      if (lengths[i] >= 0 && result.finding() instanceof Finding.Ranked ranked) {
        writeShort(out, result, ranked, lengths[i]);
      } else {
        out.number(OTHER);
        RESULT.write(out, result);
      }
    }
  }

  @Override
  public ShardReply read(WireReader in) {
    ShardReply reply = DERIVED.read(in);
    ByteBuffer hits = ByteBuffer.wrap(in.bytes());
    int count = in.count();
    var results = new ArrayList<Result>(count);
    for (int i = 0; i < count; i++) {
      int form = in.below(OTHER + 1);
      results.add(form == OTHER ? RESULT.read(in) : readShort(in, form, hits));
    }
    return reply.withResults(results);
  }

  /** Returns their length, or -1 if the result is no short ranking. */
  private static int writeHitsIfShort(WireWriter out, Result result) {
    if (!(result.finding() instanceof Finding.Ranked ranked)
        || result.floor() != null
        || result.proving()
        || !ranked.facets().isEmpty()) {
      return -1;
    }
    if (ranked.hits().isEmpty()) {
      return 0;
    }
    if (ranked.heapBytes() > SHORT_BYTES) {
      return -1;
    }
    int start = out.asBuffer().remaining();
    ranked.hits().forEach(hit -> EncodedHits.HIT.write(out, hit));
    return out.asBuffer().remaining() - start;
  }

  private static void writeShort(WireWriter out, Result result, Finding.Ranked ranked, int length) {
    ShardSet shards = result.shards();
    out.number(
        (shards == null ? 0 : HAS_SHARDS)
            | (length == 0 ? 0 : HAS_HITS)
            | (ranked.totalExact() ? EXACT : 0));
    out.number(result.item());
    out.number(ranked.total());
    if (shards != null) {
      ShardSet.CODEC.write(out, shards);
    }
    if (length > 0) {
      out.number(length);
      out.number(ranked.hits().size() - 1L);
      out.number(Float.floatToRawIntBits(ranked.hits().getFirst().score()));
    }
  }

  private static Result readShort(WireReader in, int form, ByteBuffer allHits) {
    int item = in.intNumber();
    long total = in.number();
    ShardSet shards = (form & HAS_SHARDS) == 0 ? null : ShardSet.CODEC.read(in);
    List<Hit> hits = List.of();
    if ((form & HAS_HITS) != 0) {
      int length = in.below(allHits.remaining() + 1);
      int count = 1 + in.below(length);
      float firstScore = Float.intBitsToFloat(in.intNumber());
      int offset = allHits.arrayOffset() + allHits.position();
      hits = new EncodedHits(allHits.array(), offset, length, count, firstScore);
      allHits.position(allHits.position() + length);
    }
    var ranked = new Finding.Ranked(hits, total, (form & EXACT) != 0, List.of());
    return new Result(item, shards, ranked, null, false);
  }
}
