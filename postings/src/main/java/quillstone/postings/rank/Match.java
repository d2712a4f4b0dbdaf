package quillstone.postings.rank;

/** A document that is among the best. */
public record Match(int shard, String id, float score, byte[] payload) {}
