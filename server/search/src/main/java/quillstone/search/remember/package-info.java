/**
 * What a node remembers of the rankings that are asked for again and again.
 *
 * <p>A {@link quillstone.search.remember.RememberedRanking} is a fact about written segments, which
 * never change: these are all of their documents that reached some place. It holds numbers and a
 * digest, and no text. Whether a document is live always comes from the search's own snapshot, and
 * every segment or shard that the fact does not cover is searched.
 */
package quillstone.search.remember;
