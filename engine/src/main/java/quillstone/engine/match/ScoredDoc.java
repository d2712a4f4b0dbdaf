package quillstone.engine.match;

import quillstone.engine.segment.Segment;

/** A hit: a document of a segment, with its score. */
public record ScoredDoc(Segment segment, int doc, float score) {}
