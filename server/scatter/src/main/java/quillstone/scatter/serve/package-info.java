/**
 * The answering side of the query path, which leaves and relays share. A {@link RequestServer}
 * turns a request's items into {@link ShardJob}s. Their {@link ReplyBatcher} sends the results back
 * in as few messages as it can without letting a slow shard or a costly query hold back the rest.
 */
package quillstone.scatter.serve;
