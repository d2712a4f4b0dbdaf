/**
 * The query path. A {@link SearchCoordinator} batches queries and scatters them over {@link
 * SearchLeaf}s, through {@link SearchRelay}s in a large cluster, and gathers what they find by the
 * deadline.
 *
 * <p>The packages below follow one query. {@code inquiry} takes it through its rounds at the
 * coordinator. {@code dispatch} is the asking side of one round, which coordinators and relays
 * share. {@code serve} is the answering side, which relays and leaves share. {@code message} is
 * what passes between them.
 *
 * <p>Every class is owned by one {@link quillstone.model.runtime.Loop}, and takes time, randomness
 * and the network from outside.
 */
package quillstone.scatter;
